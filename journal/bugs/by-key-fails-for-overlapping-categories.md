# `by_key` fails for categories of intervals that overlap

## How it showed

`by_key` and `by_row` raised `ValueError`, even if that column was not the key.

Found by a black-box test of values, tables and writers.

## The cause

The width of a new categorical's codes was found by making an empty one from values, which pandas cannot look up among such categories.

## The fix

It is made from codes.

## The cost

None.

## The test

`test_a_column_may_have_categories_that_overlap` in `tests/shuffles/test_keys.py`.
