# A borrower's forced cancellation of a call did nothing

## How it showed

A task called `cancel(ref, force=True)` on another process's call to an actor. It returned normally, and the call ran on.

Found by a black-box test of the actors.

## The cause

Only the owner knows that a ref is a call's. It refused the request, and had nobody to raise the error to.

## The fix

The owner cancels the call without force, as it does the calls of a task that is cancelled by force, and warns. To raise in the borrower would make every forced `cancel` wait for the owner.

## The cost

None.

## The test

`tests/fixed_issues/borrowers_forced_cancel_of_a_call_is_ignored.py`.
