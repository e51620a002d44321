# Helper processes failed their job

## How it showed

A job got 75 although its actor had restarted with a new helper, and had closed that. Another got it for an idle child that `atexit` would terminate.

Found by a black-box test of submitted jobs.

## The cause

Every process that a finished task had left counted as work that nothing does again.

## The fix

A loss names the run of the constructor that started it, and a later run that starts processes makes it good. A process whose own `terminate` or `kill`
is an exit hook is killed as its program asked.

**Still open:** any other hook. It may be waiting for an upload, which only running it can tell, and a job's end runs none.

## The cost

None.

## The test

`tests/faults/test_receipts_for_processes.py`, and `tests/fixed_issues/restarted_actor_with_a_helper_fails_its_job.py`.
