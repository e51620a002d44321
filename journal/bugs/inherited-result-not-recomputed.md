# An inherited result was never computed again

## How it showed

A task returned the ref of a deterministic child, and its worker retired. When the child's result lost both copies, it was lost for good.

## The cause

The driver inherited records, but not the tasks that had made them.

## The fix

A worker sends the driver the finished tasks behind a stored result within a tick of that result's getting an heir, and those behind all of its
lent records when it exits. The objects that the tasks need go with them. The driver makes a lost
record again with a task of its own, whose result is bound to that record and stored as it. The first result's digest decides, as for any rerun.
Neither generators nor results with refs inside are covered, and the driver keeps at most 256 MiB of such tasks.

## The cost

`HandOver` and `Template` each have a new field. The driver keeps such a task, with its arguments, for as long as the record.

## The test

`test_the_results_of_the_tasks_of_a_worker_that_is_gone_are_computed_again`, and `the_driver_runs_the_chain_of_tasks_of_a_worker_that_has_exited_again`.
