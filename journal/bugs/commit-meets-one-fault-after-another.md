# A result waits for its second copy through one fault after another

## How it showed

In storm 5071005611 at 172f098c, a driver's `wait` had no answer after 30 s. Its task had ended on one of two nodes. The other node was paused for
14 s, and when it woke, large packets were being lost on the way to it.

Found by the simulator.

## The cause

A commit makes do with one copy only when every other node has been given up on. The peer answered between the two faults, so each
had 15 s of its own.

## The fix

**Still open.** Nothing is lost, and the wait ends 15 s into any fault that lasts. One deadline for the whole commit was considered and not built. It
would save a result with one copy because of two pauses that are each harmless, although a second node could be reached, and
that trades a late answer for a risk to data.

A limit of 25 s on only the time that faults have cost a push was built. It passed the test and spared two harmless pauses. It was taken out again, because
a value is promised two machines until every other has been given up on, and three short pauses would break that.

## The cost

None.

## The test

`a_task_ends_in_time_although_the_only_peer_that_could_store_its_result_has_one_fault_after_another`, among the staged known issues.
