# Dask's `store` ran its loaders in the driver

## How it showed

A delayed target took its dtype from the loaders. The driver lacked the nodes' disk, so zeros were stored.

Found by an independent test of the fixes to the writers and libraries.

## The cause

Every delayed call before a target was moved to the driver.

## The fix

A call that also makes the data stays on the nodes, unless the target is an item, an attribute or a method's result of it. A
target that another function picks from such a call's result is a copy, and is refused unless it is a Zarr array on disk.

## The cost

A call that only the target needs still runs in the driver. A target of the user's own class that wraps a copy is not noticed.

## The test

`test_the_calls_that_load_the_data_stay_on_the_nodes_although_a_delayed_target_needs_them` in
`tests/libraries/test_dask_writers.py`.
