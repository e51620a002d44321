# A task went back and forth to a node that could not start it, while other nodes were idle

## How it showed

In storm 5020069209, a task was sent to one node and recalled 3,000 times in 50 s.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The node started no tasks, because too many of the job's results were waiting for its stalled disk. But once the owner
had recalled the task, the node said that its CPU was available, and the owner prefers its own node. The task was never
there for long enough to be handed back.

## The fix

A node does not call its resources available to a job whose uncommitted results keep its tasks from starting.

## The cost

None.

## The test

The staged test `a_recalled_task_does_not_go_back_to_a_node_whose_results_wait_for_a_stalled_disk`.
