# Dask split the rows whose keys were functions or plain instances

## How it showed

Two keys gave 16 groups in a bag's `groupby`, `frequencies`, `distinct` and `foldby`. A frame's `drop_duplicates` kept
duplicates, and its `merge` gave 104 rows of 800.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A function of the script, or an instance with no `__eq__`, is not equal to its copy, and each partition has its own
copies. An importable function is equal, but pandas hashes its text, which has its address.

## The fix

Addresses are left out of a shuffle's hash. Each of Dask's functions that match rows by key raises `UnsupportedError`
for a key that is not equal to its copy (`_dask/keys.py`). The user's own comparisons, as in a `filter`, still see
copies, as they do in any pool of processes, and so does a bag's NaN.

**Still open.** Dask's own scheduler computes these queries, because its threads share the keys. Matching the copies is the bug
above. A copy does not say which object it was made from, and nothing that would record this has been tried.

## The cost

Keys that are not scalars are pickled once more. Such a key is refused even where all its rows are in one partition.

## The test

`test_a_key_that_is_not_equal_to_its_copy_is_refused` and
`test_rows_are_matched_by_importable_functions_and_may_carry_any_object`.
`tests/known_issues/promise/dask_refuses_plain_instances_as_keys.py` shows what is open, and is expected to fail.
