# A result with a script's sentinel was not computed again

## How it showed

A task returned instances of two of the script's classes, and one held a sentinel that both classes name. Its only copy was lost, and the rerun gave other bytes.

Found by a developer while [keeping a worker's history out of results](../classes-in-results.md).

## The cause

An earlier argument had brought one class again, with a second copy of the sentinel. That worker wrote two sentinels, and a new worker writes one.

## The fix

The two sets of members have equal pickles, so the objects with the same number in their memos are *twins*. The result's pickler writes twins as one object (`_serialization/repeatable/twins.py`).

We had thought that a memo cannot have an alias, because its size is the next index. It cannot, but an entry's key can be *moved* to whichever twin comes next.

| Option | Why not |
|---|---|
| Pass each `object()` through `persistent_id`, in every worker | It misses lists, dicts and instances. Passing those too would slow every result. |
| Pickle in Python, whose memo is a dict | Its bytes are not always those of the pickler in C. |

The present members are still written, so that the value is right and only its rerun is refused, if the shared object is a set or a function, if two twins were written before
their class, or if twins alternate so often that moving keys has copied four million entries.

## The cost

One test of an attribute for each object in a result. Only a result with such twins copies its memo.

## The test

`test_a_result_that_holds_what_its_class_refers_to_is_computed_again` in `tests/faults/test_repeatable_results.py`.
