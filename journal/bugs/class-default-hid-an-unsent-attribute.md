# A class's default hid an attribute that was not sent

## How it showed

A `defaultdict` subclass had `overrides = None`, and an instance held a connection there. A task saw `None`.

Found by a black-box test of values.

## The cause

The reader asked `hasattr` whether the constructor had made the attribute.

## The fix

It looks at the instance's own attributes. An enum's member with such an attribute is refused too.

A black-box test of this fix found that it refused a connection that is made on demand. A default of `None` now stands if a method reads the attribute and then assigns it the result of a call.

## The cost

A task that never read the attribute is now refused as well.

## The test

`tests/serialization/test_generated_values.py`: `test_a_default_in_the_class_does_not_stand_in_for_an_attribute_that_cannot_be_sent`.

In `tests/fixed_issues`: `subclass_with_a_lazy_connection_is_refused.py`.
