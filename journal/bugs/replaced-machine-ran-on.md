# A machine that had been replaced ran on for good

## How it showed

A machine was cut off, replaced by another of the same name, and then came back. Its submitted command and its actors went on,
although `treadle stop` said that it had stopped the job.

Found by an independent tester of operations.

## The cause

The replacement proved the old node dead, and the cluster then ignored that node. Nothing told it so.

## The fix

A node answers the handshake of one that it knows to be dead with `Goodbye`. That node then leaves, which ends its workers and
commands, and exits with an error, so that its supervisor starts a new one.

## The cost

`Goodbye` now passes between nodes too. The cluster forgets a dead node after an hour, so one that stays away for longer is not told.

## The test

`test_a_machine_that_comes_back_after_it_was_replaced_ends_its_work_and_exits`, in `tests/faults/test_same_names.py`.
