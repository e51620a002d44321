# A `kill` after `__ray_terminate__` lost the actor's clean-up

## How it showed

A program waited for `__ray_terminate__`, and then killed the actor in case it was stuck. The file that `__ray_shutdown__` writes was empty.

Found by an independent tester of the fixes.

## The cause

The wait returns before the clean-up has run, and [an earlier fix](kill-missed-an-exiting-actor.md) had made `kill` halt an actor that is exiting.

## The fix

That fix is undone. Halting only an actor that had unfinished calls was not enough: another tester lost 29 of 200 files when
calls were queued behind the `__ray_terminate__`.

## The cost

`kill` did not stop an actor that was exiting, until [its worker was left to decide](kill-missed-an-exiting-actor.md).

## The test

`test_kill_spares_the_clean_up_of_an_actor_whose_calls_have_all_ended`, in `tests/actors/test_actor_lifetimes.py`.
