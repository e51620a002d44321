# Some exceptions that plain pickle carries arrived broken

## How it showed

A subclass of `AttributeError` lost its `obj`, and so its message was wrong. A subclass of `OSError` with a property
called `filename` could not be unpickled.

Found by an independent tester of the fixes.

## The cause

Once exceptions were rebuilt from their state, no constructor restored `obj`. Slots were read and set by name, which ran
the class's properties and `__getattr__`.

## The fix

Slots are read and set through their descriptors. `obj` is sent if it is one of the `args`, or if the class has its own
`__init__` and either that sets `obj` or `obj` is a string.

## The cost

Such an `obj` had to be picklable, until [a later fix](attribute-errors-obj-is-sent-wrongly.md). Any other `obj` is still left out, since it is often a whole
actor.

## The test

`test_an_exception_that_pickle_can_carry_arrives_unchanged` in `tests/api/test_task_errors.py`.
