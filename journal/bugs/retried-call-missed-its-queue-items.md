# An actor's retried call missed the items that it had taken

## How it showed

A call with `max_task_retries` added up twenty ones from a queue. Its node was killed halfway, and it returned 10.

Found by a black-box test of the queue.

## The cause

Only functions were listed as a reader's ancestors, so the queue kept no log for a call or a constructor.

## The fix

Calls and constructors that may run twice are listed too. An actor outlives a call that has raised, so what that call has left running reads
for itself, and an actor that it has made works for whichever call uses it. A constructor that runs again after it has once finished reads on.

## The cost

The queue keeps the items of such a call until it ends. What such a call submits carries one more ancestor. The retry of a call that
took more than the queue can keep gets `DuplicateAttemptError`, even if it needs none of those items.

## The test

`tests/libraries/test_queue_in_actors.py`.
