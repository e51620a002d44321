# `kill` did not stop an actor that was exiting

## How it showed

One thread of an actor called `exit_actor`, and the actor was then killed. Another of its calls went on writing for 24 s.

Found by an independent tester of operations.

## The cause

The actor's owner and its node both listed it as ended, so there was nothing left to kill.

## The fix

**This is open.** Having the node halt that process was built, and undone because it [lost actors'
clean-ups](kill-after-terminate-lost-the-clean-up.md). Only the worker knows whether a call has really started, so the next
attempt should leave the choice to it.

`docs/ray.md` now gives the 25 s that [an earlier fix](exiting-actor-drops-work.md) had allowed running calls.

## The cost

None.

## The test

`tests/known_issues/promise/kill_misses_an_exiting_actor.py`, which is expected to fail.
