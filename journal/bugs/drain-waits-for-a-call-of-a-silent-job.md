# A drain waits for a call to an actor of a silent driver

## How it showed

In [a run of the check](../runs/check-of-the-core.md) with seed 3207, a drain had not ended after 60 s, because one worker had "futures that other
processes still need".

The history shows what the drain was waiting for. A remote driver had been killed 131 s earlier. No node saw it die, so its job was only
silent. One of its tasks began on the drained machine 0.4 s after the kill, and made that worker's first call to one of the driver's actors.
The task had an error that was not final after 14 s, and ended. The call stayed queued, and never ran. The history does not say which of the
machine's three nodes had that worker, but the script below gives the same message in the same way.

[An earlier drain that did not end](../runs/check-by-testers.md) had the same message. In both, another node left with results that their owner had
not acknowledged, which it does only if that owner has been given up on. That record was not kept, so **that it had this cause is an inference.**

Found by the check.

## The cause

Only an actor's creator knows where the actor is, so a first call waits for the creator. A worker does not exit while a call that it has
accepted is unfinished, and a silent driver's job lasts for an hour.

## The fix

**This bug is open.** The node leaves when the driver is heard again, or when its job is stopped or expires, as the drain's error says.

- The worker cannot drop the call. The driver may only be paused, and the call may be a write that nobody repeats. Dropping an ended actor's
  tasks [was tried, and lost work](drain-dropped-tasks-of-a-restarting-node.md).
- It could drop just the calls of an attempt that will be retried. That would not cure a task that catches the error or does not wait for its
  call, and it would lose a write of something that the attempt had taken from a queue.
- It cannot leave the call to another process, since only the driver inherits, and [the driver is the one that is silent](drain-waits-for-a-silent-driver.md).

## The cost

None.

## The test

`tests/known_issues/hang/drain_waits_for_a_call_of_a_silent_job.py`, which is expected to fail.
