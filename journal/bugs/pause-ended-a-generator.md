# A pause ended a generator for good

## How it showed

A generator yielded rows with timestamps. Its node was paused for 20 s, and its reader got `GeneratorDivergedError` after three rows
of ten, although the generator was alive.

Found by an independent tester of d757a03a.

## The cause

The attempt was abandoned when its node was given up on. The retry yielded other items, and by then the only run that could continue
the stream no longer counted.

## The fix

The source stays in flight until it is proved dead, or a retry beside it has repeated its items (`owner/tasks/silent_sources.rs`). While
there is no such retry, waiters get an error that is not final. A source that wakes first goes on, and the retry is stopped.

That error is a new exception to the promises. The others that are not final need an owner or every copy of a saved object to be out of
reach, and here the item does not exist yet. After 15 s of silence, with no retry that matches, there are only three things to do:

| Choice | Why not |
|---|---|
| End the stream | A pause would then cost an answer, which is this bug. |
| Say nothing, as for a slow task | A machine that has lost power looks the same, so its readers would hang for an hour. The 30 s exist to prevent that. |
| **Give an error that is not final** | Chosen. The generator's state is the only copy of what its later items need, and it is out of reach. |

## The cost

A generator that cannot be repeated, or has no retries, on a machine that is powered off gives errors that are not final until its
node is restarted or has been silent for an hour. It used to fail after 15 s.

## The test

`test_a_generator_that_no_retry_can_match_goes_on_after_a_long_pause` in `tests/faults/test_superseded_attempts.py`, and four staged
faults in `repeats.rs`.
