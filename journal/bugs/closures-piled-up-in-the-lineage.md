# The closures of finished tasks piled up

## How it showed

A loop that ran a new closure of 1 MiB at each step kept every one of them, in the driver and in the node.

Found by the independent review of a92818d.

## The cause

A task that is kept for a rerun keeps its function, but only its arguments counted against the limit on lineage. The
backlog left functions out too.

## The fix

The code of each function counts once in the backlog, and once in the lineage, for as long as any task there needs it.

## The cost

Beyond the limit on lineage, such results rely on their replicas alone.

## The test

`test_the_closures_of_finished_tasks_do_not_pile_up`.
