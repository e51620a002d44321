# A brief task crashed twice as often as its limit allowed

## How it showed

A task with `max_retries=1` crashed its worker four times, among thousands of very brief tasks of the same function.

## The cause

Brief tasks are reported in batches, so nobody is blamed for a crash amid a batch, and each suspect runs again alone.
The retry that followed went into a batch again.

## The fix

A task that has spent a retry runs alone. One uncounted run remains, which is still open. Charging every suspect would
fail tasks that never started, and knowing the cause would take a message to the node before every task.

## The cost

Retries of brief tasks are not batched. `TaskSpec` has a new field.

## The test

`test_the_retries_of_a_brief_task_are_all_counted`, and `brief_task_crashes_once_too_often.py` among the known issues.
