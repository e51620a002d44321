# A result was lost because its input could be made only on a node that had gone

## How it showed

A task with a hard node affinity made an object with two copies. Another task, which could run anywhere, read it, and the first ref was
dropped. The node was restarted with the second result's only copy, and that result was lost for good. With `max_retries=0` on the first
task, nothing was lost.

Found by an independent tester of the core.

## The cause

Lineage frees an input that has a task of its own. But a restarted node has a new id, so that task could never run again.

## The fix

A finished task keeps an input whose task names its nodes, by an affinity or a label selector, as it keeps a `put`. It does not if it
is tied to the same nodes itself, so a loop on one node keeps no more than before.

## The cost

Such inputs stay in the stores for as long as the results that were made from them, or until the disks are full. A loop that alternated
between two named nodes with small disks took 36 s, against 6 s with a soft affinity.

## The test

`test_a_result_is_computed_again_although_its_input_was_made_by_a_task_tied_to_the_lost_node`.
