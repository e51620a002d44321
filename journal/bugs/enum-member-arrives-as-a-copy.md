# A member of an enum with a mixed-in type arrives as a copy

## How it showed

For `class Rate(Decimal, Enum)`, `rate is Rate.FULL` was false in a task. A member whose `__new__` set another `_value_` arrived with no name or value.

Found by a black-box test of values, tables and writers. The generated test then showed that a script's own enum of dates could not be read, and that one of sets with a constructor changed.

## The cause

The first class with any hook was taken for the author of the pickling. That was the mixed-in type, although pickle calls `Enum.__reduce_ex__`. So the member was rebuilt from its contents.
A script's enums of dates and sets were left to cloudpickle, which passes each value to the type's constructor.

## The fix

`_pickled_by` follows pickle's own precedence of hooks. `make_enum` makes the members of dates and sets too.

## The cost

None.

## The test

`tests/serialization/test_generated_bases.py` sends four kinds of enum on each of 18 bases, from a module and from a script.
