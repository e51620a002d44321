# The fix that keeps a script's classes gave two wrong answers

## How it showed

A class that a task had made, and that the driver then changed and passed on, was stale only in the worker that had made
it. And reading an instance filled a registry of `__init_subclass__` with empty classes.

Found by an independent tester of the fixes.

## The cause

The fix protected a class in any process that defined it, and which worker that is depends on chance. Cloudpickle makes
an empty class before it looks for a known one, and the reset of the base class used to hide most of that.

## The fix

Only a driver's classes are protected. No empty class is made for a class that is known.

## The cost

A class that a worker has defined is still reset when it comes back to that worker, as in Ray.

## The test

`test_reading_a_class_does_not_register_an_empty_namesake` and the test after it, in
`tests/serialization/test_serializers.py`.
