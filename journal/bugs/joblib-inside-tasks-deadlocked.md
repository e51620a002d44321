# joblib inside tasks never ended

## How it showed

Two tasks on a node with two CPUs each ran a `Parallel`, and neither finished.

Found by the independent review of a92818d.

## The cause

joblib polls its futures, which did not count as waiting, so the outer tasks kept the CPUs that their calls needed.

## The fix

A future that is not done is a wait, and lends out the task's CPUs: see [the general fix](wait-keeps-its-slot.md).

## The cost

That of the general fix.

## The test

`tests/scheduling/test_waiting_tasks.py`: `test_tasks_that_hold_every_cpu_can_each_use_joblib`.
