# A node that a driver had left logged its job as lost

## How it showed

In the black-box check two drivers that had moved between nodes exited cleanly. `treadle logs --job` then had "job lost" and "its
driver never said how" beside "job succeeded". The history had the right outcome.

Found by an independent tester of the core.

## The cause

Each node that a driver has been attached to writes a version of the job's record, and the latest node's version wins. But each
logged the changes of its own version, and only the latest node gets the driver's last report.

## The fix

A node that hears that the driver has moved on logs no more changes of that job's state.

## The cost

If a driver that has moved is lost together with its new node, no log says so. The history does.

## The test

`test_a_node_that_a_driver_has_left_does_not_log_its_job_as_lost`.
