# The readers of borrowed refs flooded nodes with workers

## How it showed

An actor submitted reducers for the driver's pending maps. Each node of one CPU started about a hundred workers, and killed some for memory.

Found by a black-box test of the store.

## The cause

[The readers of a list](../list-readers.md) were held back only for the submitter's own pending refs.

## The fix

Borrowed refs count too. The submitter subscribes to them when it first holds a reader back.

## The cost

If the borrowed refs are ready, all but the first readers on each node wait for a round trip to learn that.

## The test

`readers_of_borrowed_refs_flood_nodes_with_workers`, among the fixed issues.
