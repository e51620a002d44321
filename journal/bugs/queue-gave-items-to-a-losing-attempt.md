# `Queue` gave items to an attempt whose result was thrown away

## How it showed

A task collected a queue's items. After its node had been paused for 5 s, it returned only half of them, and the queue
was empty. A task that was retried after a crash missed items in the same way.

Found by an independent tester of the clients.

## The cause

The task had been started a second time, and the queue did not know that its two readers were one task.

## The fix

The queue's actor gives items to only one attempt at each task, and to none if another attempt has learnt the queue's
size, since that one might end on what it saw and win. A refused attempt raises `DuplicateAttemptError`. The owner
starts no attempt in its place, and takes the error for the outcome only if no other attempt is in flight. So a short
pause costs only time, and lost items give a typed error.

The rule about the queue's size, with its costs, has since given way to [a claim at the owner](queue-gives-items-to-a-losing-attempts-child.md).

Giving each attempt the same items again would need the actor to keep every item for ever.

This was left open. The error fails a task that has retries left, which the promises do not allow. Letting the retry read on is the
bug above, and keeping the items has not been built, since the queue [is never told](queue-remembers-every-reader.md) when a task can no longer run again.

## The cost

A task that has taken an item, or has found the queue empty, cannot go on reading in a retry, even if it only has side
effects. That holds for a crash, a pause of over 15 s, a drain and `retry_exceptions`. A short pause also fails a reader
that has taken nothing yet, if both of its attempts ask for the size. The actor keeps about 400 bytes for each task that
has read it. `AttemptResult` has a new variant, `Duplicate`.

## The test

`test_a_reader_that_runs_twice_at_once_gets_every_item` and
`test_a_retry_does_not_pass_over_the_items_that_its_task_has_lost` in `tests/libraries/test_queue_readers.py`.
The refusal and the claim have since given way to [a log that the attempts share](queue-reader-could-not-be-retried.md).
