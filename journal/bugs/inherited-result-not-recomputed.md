# An inherited result was never computed again

## How it showed

A task returned the ref of a deterministic child, and its worker retired. When the child's result lost both copies, it was lost for good.
After a first fix, that was still so for a generator's items, and for results with refs inside.

Found by the independent review of a92818d.

## The cause

The driver inherited records, but not the tasks that had made them.

## The fix

A worker sends the driver the tasks behind a stored result before that result gets an heir, and those behind all of its
lent records when it exits. The objects that the tasks need go with them. The driver makes a lost
record again with a task of its own, whose result is bound to that record and stored as it. The first result's digest decides, as for any rerun.
One run of a generator replaces all of its lost items, each judged by its own digest. If the first run never ended, the second
is stopped after the last item that is wanted. The driver keeps at most 1 GiB of such tasks.

## The cost

`Template` has a new field, and a worker no longer stays for the sake of its generators. The driver keeps such a task, with its arguments, for as long as the record.

## The test

`test_the_results_of_the_tasks_of_a_worker_that_is_gone_are_computed_again`,
`test_the_items_of_a_generator_of_a_worker_that_is_gone_are_computed_again`,
`test_a_result_with_a_ref_inside_is_computed_again_when_its_worker_is_gone`, and `the_driver_runs_the_chain_of_tasks_of_a_worker_that_has_exited_again`.
