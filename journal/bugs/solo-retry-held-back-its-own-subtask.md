# A task that was run again alone held back its own subtask

## How it showed

A task was killed for memory, and then ran alone. It submitted a subtask and polled for its file, and the job hung with seven CPUs free.

Found by a black-box test of memory.

## The cause

While such a task ran and was not blocked, no other task of its job started on the node.

## The fix

What the task has submitted may start, and so may what those submit from the same node. That alone still hung, since the task first waits for its competitor, which polled too. So a competitor's subtasks may start as well.

## The cost

Its subtasks may get the task killed again. A descendant that is submitted from another node is still held back here.

## The test

`tests/fixed_issues/task_rerun_alone_for_memory_blocks_the_subtask_that_it_polls.py`.
