# Dask's `isin` failed with a list of delayed values

## How it showed

`column.isin([delayed(1), 2])` raised a `TypeError` in the planner.

Found by an independent tester of the clients.

## The cause

The planner copies a node that does not know its key, and Dask's `copy` raises for its own lists and dicts.

## The fix

The planner uses `copy.copy`.

## The cost

None.

## The test

`test_a_list_may_hold_delayed_values` in `tests/libraries/test_dask.py`.
