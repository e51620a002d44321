# A forced cancellation missed a child that a gentle one had reached

## How it showed

An attempt left a child that ignored interruptions. Its task was cancelled, and then cancelled by force, but the child ran to its end.

Found by an independent tester of the fixes.

## The cause

The first cancellation made the owner forget the attempt's worker, and made that worker forget the children.

## The fix

The owner keeps the workers until the task has finished, and the worker keeps the children until they have.

## The cost

None.

## The test

`test_force_reaches_the_children_of_an_ended_attempt_after_a_gentle_cancellation` in `tests/api/test_cancel.py`.
