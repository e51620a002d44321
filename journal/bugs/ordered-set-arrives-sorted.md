# An ordered set arrives in another order

## How it showed

A subclass of `set` that showed 3, 1, 2 arrived as 1, 2, 3.

Found by a black-box test of values, tables and writers.

## The cause

Members were read past the class's `__iter__`, and a result sorted them so that a rerun gives the same bytes. The constructor then recorded that order.

## The fix

A set with an `__iter__` of its own is sent in the order that it shows. It is sorted only if that is the order of the hashes,
and it has no constructor or no attribute that could record an order. At first such a set was not sorted either, and so was not computed again.
Found by a black-box test of reruns.

## The cost

If a set that could record an order shows that of the hashes, and the members are not all strings, all integers or all bytes, the result counts as one that cannot be computed again.

## The test

`test_an_ordered_set_keeps_its_order` in `tests/serialization/test_generated_bases.py`, and
`tests/fixed_issues/set_with_its_own_iter_is_not_computed_again.py`.
