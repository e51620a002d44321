# A brief task crashed twice as often as its limit allowed

## How it showed

A task with `max_retries=1` crashed its worker four times, among thousands of very brief tasks of the same function.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Brief tasks are reported in batches, so nobody is blamed for a crash amid a batch, and each suspect runs again alone.
The retry that followed went into a batch again.

## The fix

A task that has spent a retry runs alone, also if its retries are unlimited. Before it starts a task, a worker writes the attempt's fingerprint to the memory
that it shares with its node, where the node finds it after a crash. That task spends a retry, and so do the unreported
tasks before it, which have run. The tasks behind it spend nothing.

## The cost

Retries of brief tasks are not batched. `TaskSpec` has a new field, and a link's arena has one more word. A worker that had
too few descriptors to make an arena cannot say what it started, so a crash amid its batch is charged to no task.

## The test

`test_a_brief_task_that_keeps_crashing_costs_its_neighbours_one_run_at_most`,
`test_the_retries_of_a_brief_task_are_all_counted` and `test_a_brief_task_that_crashes_amid_a_batch_spends_a_retry` in
`tests/api/test_retries.py`.
