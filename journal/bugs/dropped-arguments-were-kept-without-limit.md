# Dropped arguments were kept until a disk was full

## How it showed

After 400 steps of `state = step.remote(state, batch)` with batches of 8 MiB, 5.5 GiB was on disk for a state of 128 KiB.

Found by an independent stress test.

## The cause

The latest state's lineage reached back to the first step, and each task kept its batch. Only a full disk ended that.

## The fix

What only finished tasks keep in the stores has [a budget](../lineage-budgets.md). Beyond it the chain is replaced by a checkpoint.

## The cost

A result behind the budget is lost for good if its three copies are. The journal's entry has the timings.

## The test

`test_the_dropped_batches_of_*`, in `tests/faults/test_lineage_budgets.py`.
