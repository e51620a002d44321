# `kill` did not stop an actor that was exiting

## How it showed

One thread of an actor called `exit_actor`, and the actor was then killed. Another of its calls went on writing for 24 s.

Found by an independent tester of operations.

## The cause

The actor's owner and its node both listed it as ended, so there was nothing left to kill.

## The fix

The owner remembers the instance that is exiting, and `kill` has its node halt that process, which still hands over its objects.
`docs/ray.md` now gives the 25 s that [an earlier fix](exiting-actor-drops-work.md) had allowed running calls.

## The cost

`kill` now cuts short the clean-up of such an actor, [if one of its calls is running](kill-after-terminate-lost-the-clean-up.md).

## The test

`test_kill_stops_the_running_call_of_an_actor_that_is_exiting`, in `tests/actors/test_actor_lifetimes.py`.
