# A silent job that had lost its node was not listed, and was never recorded as stopped

## How it showed

A driver was paused, and its node was restarted. `treadle jobs` said that no job was running, while the other nodes kept the
job's objects. After `treadle stop`, the history still said `lost`.

Found by an independent tester of operations.

## The cause

A node reported only the jobs that had a driver or had run tasks there. And only a record's writer recorded a stop, but that
node was gone.

## The fix

A node also reports each job of which it stores anything, if the driver is silent. It takes the job's name from its copy of
the history. Every node that has a copy of a stopped driver's record marks it as stopped, in a version that loses to any
outcome from the writer.

## The cost

If no node that stores the job's objects has a copy of its record, `treadle jobs` shows only its id.

## The test

`test_a_job_whose_driver_is_paused_while_its_node_restarts_is_listed_as_silent_and_then_as_stopped`, in
`tests/faults/test_job_endings.py`.
