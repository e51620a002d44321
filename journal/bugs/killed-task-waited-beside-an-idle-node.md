# A killed task waited although another node was idle

## How it showed

A task was killed for lack of memory beside a large task that never ended. It waited for that task for good, although another
node was idle and had room.

Found by review of [an earlier fix](a-task-was-run-again-minutes-late.md).

## The cause

Such a task could not be recalled, because another node would not know of its kills, and it could be killed on one busy node after another.

## The fix

It can be recalled once it has waited for 4 s, which doubles with each attempt, so a task that keeps meeting competitors ends up
waiting for them. Its owner recalls it only for an idle slot, and then avoids the node that killed it.

## The cost

A task that has moved may be killed again where the slot is idle but the memory is not, as any new task may be. Its owner sends no tasks
of the same class to the old node for 20 s.

## The test

`test_a_killed_task_moves_to_an_idle_node_if_its_competitor_never_ends`, in `tests/scheduling/test_out_of_memory.py`.
