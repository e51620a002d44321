# `Queue` gives items to the child of an attempt that loses

## How it showed

A task had a child task read a queue, and its node was paused for 5 s. About half of the items vanished, with no error.

Found by an independent tester of the fixes.

## The cause

The queue knows a reader by its own task. The children of two attempts are different tasks, so it admits both. By
reading, so it does the actors that they create.

## The fix

**This is open.** A trial had a queue carry the attempt that first sent it, and had its readers count as that attempt.
The script then got `DuplicateAttemptError` in place of a short result. But a queue's pickle then differed between
attempts, so a deterministic result with a queue inside, which is computed again today, was lost for good with its node.
The trial was dropped.

A task would have to learn from its submission which attempts it descends from. That needs a change to the protocol, and
has not been built.

## The cost

None.

## The test

`tests/known_issues/loss/queue_items_go_to_a_losing_attempts_child.py`, which is expected to fail.
