# A stored instance reset its class for an executor's call

## How it showed

A script swept `Model.rate`, and passed each call a ref to one model. Every call used the first rate.

Found by a black-box test of values.

## The cause

A worker takes the members of the last copy of a class that it reads, and the stored value is read after the call.

## The fix

The members that came with an executor's call prevail over later ones with other content. In a plain task the last copy still wins, as in Ray, because a remote function's own copy may be the older one.

[A table of changes](../changed-classes.md) has since replaced this, for all tasks.

## The cost

Such a class's members are pickled again in the worker, to compare them.

## The test

`tests/serialization/test_generated_values.py`: `test_a_stored_instance_does_not_reset_the_class_that_an_executors_call_has`.
