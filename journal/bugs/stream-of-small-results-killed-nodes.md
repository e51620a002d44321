# A stream of small results killed every node that tried it

## How it showed

A task streamed 20,000 results of 30 kB, and the kernel killed one node of 512 MiB after another.

Found by a black-box test of memory limits.

## The cause

Values of up to 32 KiB travel inside a task's list of inputs, which a node takes in whole.

## The fix

A list carries at most 32 MiB of its owner's values. The node fetches the others as it does stored inputs.
**Still open:** borrowed values, and hundreds of megabytes of small arguments that are passed by value.

## The cost

Inputs beyond that size take a further round trip.

## The test

`tests/fixed_issues/stream_of_small_results_kills_every_node_that_tries_it.py`.
