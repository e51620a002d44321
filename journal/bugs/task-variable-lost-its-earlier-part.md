# A task's variable lost the part that named an earlier one

## How it showed

A job set `OUT`, and its task set `BASE=/data` and then `OUT=${BASE}/out`. The task had `OUT=/out`.

Found by an independent tester of the clients.

## The cause

A variable that both set kept its place in the job's list, ahead of `BASE`.

## The fix

When the lists are merged, each entry comes after the earlier entries that it names. Otherwise the order is as before,
so the job's later entries still see the task's value. A task's entry replaces the job's, so `${OUT}` in its own `OUT`
is still the node's value, as in Ray. Otherwise a task that submits itself would get a longer value at each level.

## The cost

None.

## The test

`test_a_variable_that_replaces_the_jobs_still_follows_those_that_it_names` in `tests/api/test_task_environments.py`.
