# A Daft job died with whichever node had its scheduler

## How it showed

Every query raised an error after one particular node had died. The fault tests had to start the scheduler before the other nodes.

Found by reading the documented limits.

## The cause

Daft ties its scheduler to Ray's head node. With no head, the actor went anywhere, and Daft never replaces it.

## The fix

The adapter names the driver's node as the head.

## The cost

None.

## The test

The case `deaths` in `check/libraries/daft_under_faults.py`, and
`test_daft_replaces_a_silent_worker_and_its_limits_refuse_that_worker_first` in `tests/libraries/test_as_ray.py`.
