# The simulator's oracle missed the size of an input that had been read

## How it showed

Seed 72002056 failed with "lineage was cut within its budgets", and had no fault.

Found by a search of fresh seeds of the simulator.

## The cause

The cut was due. The trace shows a held input of 1,048,656 bytes, and the nine stores of 204,800 bytes give a budget of 921,600.
The oracle learns sizes only by inspecting owners. It inspects before a task is sent with an input that it has not seen, but took a read for having seen it.
That input was made, read and freed between two inspections.

## The fix

Only an inspection counts as having seen an input. No condition of the oracle has changed.

## The cost

A few more inspections.

## The test

That seed, in `crates/treadle-sim/tests/seeds.rs`.
