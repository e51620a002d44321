# A job with retries stayed pending after a restart of all nodes

## How it showed

`JobSubmissionClient` called the job `PENDING`, although no node would start it again.

Found by a black-box test of the operator's tools.

## The cause

Readers went by the retries in the record, but standbys keep the command only in memory.

## The fix

Each node says with its records which jobs it stands by for. If all have answered and none does, a job whose node is gone has no retries left.

## The cost

None. While a node is silent, or through a tunnel, the job is still pending for up to 30 minutes.

## The test

`test_a_job_with_retries_has_failed_once_no_node_stands_by_for_it` in `tests/faults/test_damaged_history.py`.
