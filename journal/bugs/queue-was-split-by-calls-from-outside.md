# Two attempts shared a queue through calls that had no ancestry

## How it showed

A task made an actor that read a queue. The call came from a future's callback, or from a shared actor. After a pause of 4 s the
task returned at most half of the items, with no error.

Found by an independent tester of the fixes.

## The cause

Since [an earlier fix](kept-actor-was-refused-a-queue.md), a call counted as an attempt's work only if its caller was known to. A
shared actor is not. Nor was a thread that an earlier task had left, so the tasks that it submitted had no ancestors either.

## The fix

Doubt now leads to a claim. A call descends from its actor's ancestors, unless its caller descends from another attempt at the same
task. What any thread submits descends from the running task, as that thread's own reads already did.

## The cost

An actor that a losing attempt has passed on gets `DuplicateAttemptError` if it reads a queue for anyone but that attempt's rivals.
So does a reader that an earlier task's thread starts while a losing attempt is running in its worker.

## The test

`test_the_readers_that_two_attempts_have_started_do_not_share_the_items` in `tests/libraries/test_queue_readers.py`.
