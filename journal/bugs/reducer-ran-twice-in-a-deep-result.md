# A reducer ran twice in a deeply nested result

## How it showed

A task returned an object whose `__reduce__` reads an iterator, beside a chain of 200 instances that were linked through
sets. `get` gave an empty list in the object's place, and no error.

Found by the developer who made results repeatable.

## The cause

A result that is too deep for [the results' own pickler](set-with-none-is-not-recomputed.md) is pickled again by the plain
one. That called each reducer a second time.

## The fix

The second pickler is given what the reducers returned to the first, and calls only those that have not run yet.

## The cost

None.

## The test

`test_a_reducer_runs_once_although_its_result_is_nested_deeply`.
