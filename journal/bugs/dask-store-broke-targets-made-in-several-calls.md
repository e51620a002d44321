# Dask's `store` broke targets that were made in several calls

## How it showed

A store succeeded and left the program's `dict`, buffer or database empty. A call that opened a file ran twice, and
wrote two headers. A view of a new array was refused. Found by a black-box test of the writers.

## The cause

b77bd731 ran the calls before a target's own on the nodes. The driver filled copies of their results, did not always
notice that, and ran a call again if its result had no pickle.

## The fix

That change is undone. A call that only a target needs runs once, in the driver.

## The cost

[The two bugs that it had fixed](dask-store-made-its-target-in-the-wrong-process.md) are open again.

## The test

`dask_store_fills_a_copy_of_what_an_earlier_call_gave`, `dask_store_opens_its_targets_file_twice` and
`dask_store_refuses_a_target_made_in_two_calls` in tests/fixed_issues.
