# A drain ended workers that others needed

## How it showed

`treadle drain` exited with 0, and the puts of an actor or a task that it had ended were lost for good. So were a future or an actor
that a finished task had returned, and small puts for which no other node had room. Beside an actor that kept returning
large values, or a driver that kept putting them, the drain never ended.

Found by the independent review of a92818d.

## The cause

The timeout stopped nothing. It only let the node leave, which ended every worker with whatever that worker owned. Until
the node left, its actors and drivers went on adding replicas that had to be moved. A handover dropped a record of
several values if that record found no room.

## The fix

At its timeout a drain halts its busy workers. A halted worker runs no Python code, but its owner goes on. The node ends the worker's
tasks and its actor as if the node had died. The worker cancels the children of its halted tasks, and ends its actors,
unless another process needs them. It waits for the rest, hands over and exits. The node leaves only when it has no worker, and the
command fails if that takes 30 s beyond the timeout. A handover stores its values first, and tries again until they find room.
Drivers are told to move if replicas are still to be moved. The simulator no longer counts a drain as a forced end.

## The cost

A node can stay for as long as an actor that one of its workers created is needed, or a task that one submitted is running, or while one of its
workers is frozen. The protocol has the new messages `Halt` and `ProgramStopped`, and the policy `OutOfTime`.

## The test

`tests/faults/test_drain_handover.py`, and `a_handover_waits_for_room_for_a_record_of_several_values`.
