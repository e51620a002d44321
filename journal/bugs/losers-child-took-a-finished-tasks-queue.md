# The child of an attempt that had lost took a queue's items after its task had finished

## How it showed

A task ran twice and returned its reader's ref. The other attempt's reader took all the items, and the winner's was refused.

Found by an independent tester of the fixes.

## The cause

The owner forgot a loser once it had reported, and then granted its [claim](queue-gives-items-to-a-losing-attempts-child.md).

## The fix

The owner remembers the attempts that ran and did not count.

## The cost

It keeps up to 65,536 of them, in about 2 MB. The child of one that it has forgotten is taken for the winner's.

## The test

`test_the_child_of_an_attempt_that_has_lost_takes_nothing_after_its_task_has_finished`.
