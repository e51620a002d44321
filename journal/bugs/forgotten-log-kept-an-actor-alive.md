# A queue's forgotten log kept an actor alive

## How it showed

An actor whose handle a task had taken from a queue lived on after that task's result had been dropped.

Found by reading the queue's code, and then a black-box test of it.

## The cause

A ledger and its attempts form a cycle, which an idle actor never collects.

## The fix

The cycle is broken when the ledger is forgotten. The handle is still kept while the task may run again.

## The cost

None.

## The test

`test_an_actor_that_was_an_item_ends_once_its_reader_cannot_run_again`.
