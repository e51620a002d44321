# An unreachable actor's error named no ref

## How it showed

The message of `ActorUnreachableError` named the actor, but not the ref that was waiting for it.

Found by the independent review of a92818d.

## The cause

It had a message of its own, unlike the other lost errors.

## The fix

The message names both. At first it named the object that stands for the actor, which is no ref that a program has. The test
made up the failure's fields, and so could not see that. An independent review of the first release did.

## The cost

None.

## The test

The faults in `tests/faults/test_transient_losses.py` check the ref in each such error.
