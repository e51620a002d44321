# A cache arrived without most of its items

## How it showed

A subclass of `OrderedDict` that evicts beyond `self.limit` was sent with five items and a limit of five. It arrived with that limit and two items,
which was its default.

Found by a tester of the rule that a value arrives as it was sent. Plain pickle and 0.1.0 do the same.

## The cause

Pickle assigns each item through the subclass's `__setitem__`, and only then sets the attributes.

## The fix

If a subclass of `OrderedDict` or `defaultdict` has its own `__setitem__`, its stored items are copied past that. Setting the attributes first
would not do, since a `__setitem__` that counts would count each item twice.

## The cost

What such a `__setitem__` does outside the mapping is not done in the reader. A subclass of `dict` or `list` itself is still filled as pickle
fills it, because its pickle is the plain one that every class shares.

## The test

`test_a_mappings_items_are_not_assigned_a_second_time`, in `tests/serialization/test_whole_values.py`.
