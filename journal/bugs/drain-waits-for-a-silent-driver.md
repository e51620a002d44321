# A drain waits for a silent driver

## How it showed

In a run of the black-box check, a machine lost power together with its driver, and came back. Two minutes later a drain of
another machine, with a timeout of 5 s, had not ended after a minute. It was waiting for two workers. In a directed case, one
actor of the silent job had passed the ref of a saved `put` to another, and that was enough. `treadle drain` failed after 35 s,
and blamed tasks and actors that the worker had created, though it had none. Nothing was lost.

Found by the independent tester who ran the black-box check.

## The cause

A worker that exits hands its records to its driver, and waits for the driver's answer unless the driver has them all already.
A silent driver's job lasts for an hour.

## The fix

The command now names a silent driver among the possible obstacles. The wait itself is the rule for drains: Treadle never ends a
process that others need before it has handed over, and if it cannot, the node stays up and the command fails. The job has not
ended, so its saved objects must be kept. Only its driver can own them next, because that is how all the job's processes agree on one
owner without an election. The node leaves when the driver is heard again, or when the job is stopped or its hour ends.

Other nodes could keep the records for the driver. That was not built, since a returning driver could then not tell a record that is
lost from one that a silent node keeps.

## The cost

None.

## The test

`test_a_node_stays_until_a_silent_driver_has_taken_what_its_workers_have_lent` in `tests/faults/test_drain_handover.py`.
