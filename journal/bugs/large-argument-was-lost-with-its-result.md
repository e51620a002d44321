# A large argument was lost with the result that needed it

## How it showed

When the two nodes of a result died together, it was computed again if its task had had an argument of 50 KB, and lost for good if that had had 1 MB.

Found by an independent review.

## The cause

An argument of over 100 KiB is put, and the owner dropped its own copy once the put was stored. Its two replicas are often on the result's nodes.

## The fix

The owner keeps its copy, within [a budget](../lineage-budgets.md), and serves it once the replicas have been given up on
(`owner/objects/state/kept_arguments.rs`). A copy in a memory file is kept by a second mapping, with no descriptor. Keeping the first would
have cost a descriptor for each argument, and `select` fails beyond 1,024.

## The cost

Up to a sixteenth of the process's memory, which a node on the same machine cannot free by spilling. The copy dies with its process, so a
worker's large argument is still lost if the worker and both replicas are.

## The test

`test_an_argument_that_was_passed_by_value_outlasts_every_node_that_stored_it`.
