# A pause or a crash during a rerun lost a saved result

## How it showed

A task had spent its one retry before its result was saved. The only copy was lost, and the node that computed it again
was paused for 18 s. The result was lost for good.

Found by an independent tester of the core.

## The cause

Retries were never given back, so each rerun had only what the first run and the earlier reruns had left. A rerun on a
node that was given up on spent one.

## The fix

Each rerun starts with all the task's retries. A silence of its node or its worker spends none.

## The cost

A task can run more often than `max_retries` plus one over its life, though not for one outcome. A rerun that hangs its
node is tried for as long as its result is wanted.

## The test

`test_a_rerun_has_all_its_retries_and_spends_none_on_a_silence` in `tests/faults/test_second_attempts.py`.
