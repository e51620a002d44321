# A group's removal halted a busy dropped actor with its files unflushed

## How it showed

A writer with no hook was dropped in a long call, and its group was removed. Its confirmed rows were lost, and the job succeeded.

Found by a black-box test of the actors.

## The cause

Its worker halted it after 5 s. An earlier fix flushed before every such halt, and was undone because a killed actor's buffer overwrote its successor's file.

## The fix

[A later design](../debts.md) has replaced this fix.

None: it is open. In a second attempt the creator told the worker that its actor had been dropped, and only such a worker flushed before its halt. That was undone too, since [it overwrote a retry's file](removals-flush-overwrote-a-retrys-file.md). To flush at the removal itself could damage a compressed file that the call would have finished in time.

## The cost

None.

## The test

`test_an_endless_call_does_not_cost_a_dropped_actor_its_confirmed_rows` and `test_a_file_that_a_removal_leaves_without_its_ending_fails_the_job`, in `tests/objects/test_dropped_actors.py`, are expected to fail for a removal.
