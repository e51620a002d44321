# Dask's `store` made its target in the wrong process

## How it showed

A call that only a delayed target needed ran in the driver, which lacked the nodes' files. A target that wrapped part of
a loader's result was filled as a copy. Found by a black-box test of the writers.

## The cause

The graph's shape decided where each call ran, but it cannot tell whether a target is part of a call's result.

## The fix

[The second case is refused](dask-store-filled-a-copy-through-a-wrapper.md), and the first is open. One attempt, in b77bd731, ran the earlier calls on the nodes, and compared digests of their
results' copies after the store. It was undone, since it
[lost the output of plainer programs](dask-store-broke-targets-made-in-several-calls.md).

No rule that reads the graph can be right. `create(load(0))`, whose `load` lists a disk of the nodes, and
`create(pick("sales"))`, whose `pick` returns the program's own `dict`, have the same graph. The first is right only on
a node, and the second only in the driver. Trying both places runs a call twice, which wrote two headers. The result
would tell them apart, but by then the call has run. Refusing both would refuse every target that is made in two calls.

## The cost

None.

## The test

`dask_store_runs_its_targets_own_loaders_in_the_driver` in tests/known_issues.
