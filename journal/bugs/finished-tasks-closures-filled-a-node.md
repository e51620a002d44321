# The closures of finished tasks filled a node

## How it showed

After a loop of tasks that each captured about 1 MiB, a node whose store was 100 MiB held 300 to 400 MiB. Each job could add
as much again, and none of it could be spilled.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A node kept a function for as long as its owner did, and an owner keeps the functions of finished tasks for reruns.

## The fix

An owner has the nodes forget its least recently used functions beyond 32 MiB, though never the latest four. It sends a
function again if a later task needs it.

## The cost

A job that takes turns among more than four functions of over 32 MiB in all sends them more than once.

## The test

`test_the_closures_of_finished_tasks_do_not_fill_a_node` in `tests/faults/test_small_memory.py`.
