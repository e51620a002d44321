# Refs that were pickled by hand died with an idle worker

## How it showed

With no fault, a ref inside a task's exception, a ref that a task had pickled itself, and the code that a task had shipped
were lost a minute later, when the idle worker was retired.

Found by the independent review of a92818d.

## The cause

Such a ref was leaked in Python, so it lasted as long as its process. The owner did not know that it was any different from
other refs, and saw no borrower, so the worker exited without handing the object over.

## The fix

The owner lists the objects whose refs have escaped. An exiting worker hands them over, and the driver keeps them until the job ends.

## The cost

Those objects are now kept until the job ends, as on Ray. `HandOver` has a new field.

## The test

The first three tests of `tests/objects/test_orderly_exits.py`.
