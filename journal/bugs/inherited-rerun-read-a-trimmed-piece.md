# An inherited task was run again for ever

## How it showed

In storm seed 5020067136, a worker freed one of a task's two results and then exited. The driver had to run a task that had
read the freed one. That rerun missed its input 191 times, and its result was neither computed again nor lost for good.

Found by the simulator.

## The cause

An heir is not told which pieces of a record its creator frees. Until its takeover ends, the driver took them all to exist.

## The fix

A rerun marks the inherited pieces that had no refs as possibly freed. When a holder then says that it lacks such a piece,
the piece counts as freed, and is computed again like any other.

## The cost

One attempt misses its input first.

## The test

The staged test `an_input_that_its_dead_creator_had_trimmed_is_computed_again`.
