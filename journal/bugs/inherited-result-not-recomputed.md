# An inherited result was never computed again

## How it showed

A task returned the ref of a deterministic child, and its worker retired. When the child's result lost both copies, it was lost for good.

## The cause

The driver inherited records, but not the tasks that had made them.

## The fix

An exiting worker hands over the finished tasks behind its lent records, with the objects that those need. The driver makes a lost
record again with a task of its own, whose result is bound to that record and stored as it. The first result's digest decides, as for any rerun.
A worker that crashes hands nothing over, and neither streams nor results with refs inside are covered.

## The cost

`HandOver` and `Template` each have a new field. The driver keeps such a task, with its arguments, for as long as the record.

## The test

`test_the_results_of_a_retired_workers_tasks_are_computed_again`, and `the_driver_runs_the_chain_of_tasks_of_a_worker_that_has_exited_again`.
