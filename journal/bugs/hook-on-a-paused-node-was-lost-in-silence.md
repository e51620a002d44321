# A hook that a pause kept from running was not reported

## How it showed

A job dropped an actor whose node was paused, and ended. The hook never ran, nothing was printed, and the job succeeded.

Found by a black-box test of the actors.

## The cause

The driver knew of a hook only once the actor said that it had begun, which a silent actor cannot.

## The fix

An actor's creator lists it with the driver when it is constructed, and says when it has ended, or has crashed or been killed. The hook counts as lost from the end until the actor says otherwise. So do those of its own actors, and of a silent task's (`owner/actors/hooks.rs`).

A black-box test of this fix found that a lost machine failed a job whose retry had done all the work. a6859e74 then excused the actors of every task that fell silent before its end,
which hid their loss if nothing replaced that task. Now a task's owner tells the driver when it replaces an attempt, and only that attempt's actors are excused.
So are those of a subtask whose submitter is lost too: nobody is left to speak for it, and its parent is replaced or fails with an error.

## The cost

Three more small messages for each actor with a hook. A submitted job now fails if it drops such an actor on a machine that has vanished, unless it calls `kill`. Nothing is said of a silent actor without a hook, although it may have open files.

## The test

`test_every_hook_that_a_silence_keeps_from_running_is_reported` and `test_only_a_replaced_attempts_actors_owe_no_hook`, in `tests/faults/test_endings_in_silence.py`.

In `tests/fixed_issues`: `lost_machine_fails_a_job_whose_task_was_retried.py`.
