# A stopped driver's `get` ignores its timeout while its command's node is paused

## How it showed

A submitted job was stopped while the node that ran its command was paused. `get(timeout=1)` did not return until the node went on.

Found by a tester of the fixes, by reading.

## The cause

The driver [holds all its calls](stopped-job-went-on-and-succeeded.md) until that node knows of the stop, for up to an hour.

## The fix

The driver also tells the command's runner, which ends the command and the driver without waiting for the node. The job is recorded as stopped.

Letting `get` time out was rejected. The program could then go on or exit, and its command would take its next step although it was stopped.

## The cost

None.

## The test

`test_a_stop_ends_a_driver_whose_commands_node_is_paused` in `tests/faults/test_replaced_lives.py`.
