# An enum lost what its constructor had set up

## How it showed

Members that were floats became their codes, and a member's further codes were unknown in a task.

Found by a black-box test of values.

## The cause

The reader made each member from its `_value_`, without the class's `__new__`, or with a base's `__new__` a second time.

## The fix

Each member is sent with its number, string or items, and the class with its further values and its metaclass. No constructor decides what a member is.

A black-box test of this fix found that an imported base no longer registered the members in its module. Such a base's `__init__` runs again, and the sender's attributes are set after it.

## The cost

The `__init__` of a base that came by value runs in the reader only for a member with an attribute that cannot be sent.

## The test

`tests/serialization/test_generated_values.py`: `test_an_enum_keeps_what_its_constructor_has_set_up`.

In `tests/fixed_issues`: `enum_skips_its_bases_constructor.py`.
