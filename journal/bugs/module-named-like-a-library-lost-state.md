# A module called `pandas_helpers` lost state

## How it showed

Its array lost a unit, and its exception's message was built twice. So was that of pandas' own `UndefinedVariableError`.

Found by a black-box test of values.

## The cause

A class went to the reducer of tables if its module's name merely began with a library's.

## The fix

The package must match, and exceptions never go there.

## The cost

None.

## The test

`tests/serialization/test_generated_values.py`: `test_a_modules_name_does_not_change_what_its_values_keep`.
