# A node that was paused logs a job that succeeded as failed

## How it showed

A driver's node was paused for 5 s. The driver moved, succeeded and exited. On waking, the old node logged that the job had crashed.
The history had the right outcome.

Found by an independent tester of the fixes.

## The cause

[A node logs nothing of a job whose driver has moved](old-node-logged-a-moved-job-as-lost.md), but this node sees the process's exit
before it can hear of the move. The gossip about a driver that has ended does not say how often it had moved.

## The fix

**This is open**, and nothing was built. Logging no crash just after a stall would need a timer, and would hide real crashes. The
driver would have to leave word on its old link as it moves, which needs a new frame.

## The cost

None.

## The test

`tests/known_issues/promise/paused_node_logs_a_crash.py` shows the bug.
