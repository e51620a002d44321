# An actor that a failed attempt had passed on was refused a queue's items

## How it showed

An attempt made an actor, gave it to a registry and raised. The retry had that actor read a queue, and got `DuplicateAttemptError`,
although nobody had taken an item.

Found by an independent tester of the fixes.

## The cause

Every call of an unnamed actor [counted as the work of the attempt that had made it](queue-gives-items-to-a-losing-attempts-child.md).

## The fix

A call counts as an attempt's work only if its caller descends from that attempt too. That
[lost items](queue-was-split-by-calls-from-outside.md), so a call now counts unless its caller descends from a rival.

## The cost

A worker's calls carry its ancestry, as its tasks do. A thread that such an actor runs outside any call is still refused.

## The test

`test_a_retry_can_use_a_shared_actor_to_read` in `tests/libraries/test_queue_readers.py`.
