# A finished job was listed as lost

## How it showed

A remote driver succeeded and exited during a partition of over 12 s, and its job stayed lost after the heal. So did a
job whose node confirmed its end and then died before it could copy the record.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A node confirmed the [last report](a-drivers-last-report-was-not-confirmed.md) while it had the only copy, and nothing
outlived the driver to repeat the report.

## The fix

A node calls a report safe only when another machine has the record, or another node if there is one machine. A driver
that must exit before that leaves `treadle last-report` behind, which goes on trying for up to an hour
(`treadle-net/src/courier.rs`). That process holds none of the driver's pipes or locks, and stops if the key file is
deleted.

A refused connection ends the attempt only on the driver's own machine, since elsewhere it may be a firewall's doing.

## The cost

A shutdown waits for the record to reach a replica's disk, for up to a second. A small process can outlive a driver
during a fault, and while every other machine is silent each job leaves one. The answer to `Hello::ExitingDriver` is now a `Receipt`.

## The test

`test_a_job_whose_driver_exits_in_a_partition_gets_its_outcome_at_the_heal`, in `tests/faults/test_job_endings.py`.
