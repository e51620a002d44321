# A returned instance of a class with slots could not be read

## How it showed

A script defined a class with `__slots__`, and a task returned an instance. The result was saved, and `get` raised
`AttributeError`.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Cloudpickle makes the worker's copy of the class without slots. So the instance was pickled with a dict, which the
driver's own class has no room for.

## The fix

The copy of a class is made with the slots of the original. That includes empty slots. At first it did not, and a class with
a slot for weak references, as `attrs` makes, could not be sent at all if its base had `__slots__ = ()`. If a
metaclass refuses slots, as those of `NamedTuple` and `msgspec` do, the copy is made without.

## The cost

A task can no longer give such an instance an attribute that its class does not allow.

## The test

`test_a_task_can_return_an_instance_of_a_scripts_class_that_has_slots` in `tests/serialization/test_serializers.py`,
and the two tests that follow it.
