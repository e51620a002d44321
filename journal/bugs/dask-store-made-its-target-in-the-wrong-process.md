# Dask's `store` made its target in the wrong process

## How it showed

A call that only a delayed target needed ran in the driver, which lacked the nodes' files. A target that wrapped part of
a loader's result was filled as a copy. Found by a black-box test of the writers.

## The cause

The graph's shape decided where each call ran, but it cannot tell whether a target is part of a call's result.

## The fix

None: both cases are open. One attempt, in b77bd731, ran the earlier calls on the nodes, and compared digests of their
results' copies after the store. It was undone, since it
[lost the output of plainer programs](dask-store-broke-targets-made-in-several-calls.md).

## The cost

None.

## The test

`dask_store_fills_a_copy_of_a_target_that_a_loader_holds` and `dask_store_runs_its_targets_own_loaders_in_the_driver` in
tests/known_issues.
