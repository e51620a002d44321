# A short stall of a disk failed tasks for good

## How it showed

A disk with plenty of room stalled for 8 s, and tasks used up their retries and failed with `OutOfDiskError`.

Found by the independent review of a92818d.

## The cause

After 5 s without progress the store refused new replicas exactly as it does when the disk is full.

## The fix

The refusal says which it is. A replica that meets a stalled disk goes to another node if one can take it. Otherwise its
commit waits, and tries again when the disk moves. A value that is saved already, and is stored only for an heir, does not
wait, because its readers would wait with it.

## The cost

A result that can go nowhere else waits for as long as the stall lasts, and is sent again every 2 s. A push has a new answer.

## The test

`test_a_stalled_disk_makes_results_wait_and_spends_no_retry` in `tests/faults/test_two_machines.py`.
