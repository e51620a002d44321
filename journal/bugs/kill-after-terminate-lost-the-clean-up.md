# A `kill` after `__ray_terminate__` lost the actor's clean-up

## How it showed

A program waited for `__ray_terminate__`, and then killed the actor in case it was stuck. The file that `__ray_shutdown__` writes was empty.

Found by an independent tester of the fixes.

## The cause

The wait returns before the clean-up has run, and [an earlier fix](kill-missed-an-exiting-actor.md) had made `kill` halt an actor that is exiting.

## The fix

It is halted only if one of its calls is still running.

## The cost

`kill` does not stop a clean-up that hangs, which is halted after 25 s.

## The test

`test_kill_spares_the_clean_up_of_an_actor_whose_calls_have_all_ended`, in `tests/actors/test_actor_lifetimes.py`.
