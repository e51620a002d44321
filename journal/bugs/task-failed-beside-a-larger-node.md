# A task failed for memory although a larger node could run it

## How it showed

With three nodes of 512 MiB and one large node, a task that needed 600 MiB, or had as much in inputs, failed with
`OutOfMemoryError` whenever it was placed on a small one.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The owner took one node's verdict as the task's outcome.

## The fix

The owner gives a function that has a retry left a soft affinity to one of the largest usable nodes that could run it, if
that has an eighth more memory. No retry is spent, and each move is to a larger node.

## The cost

A task that leaks without end is killed twice before it fails, and the second time on a large node.

## The test

`test_a_task_that_is_too_large_for_its_node_moves_to_a_larger_one` in `tests/faults/test_small_memory.py`.
