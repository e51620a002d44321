# A short pause or partition makes a worker deny that a new node exists

## How it showed

A node joined while another was paused for 5 s, and a task on the paused node tied a child to it. In about half of the tries the
child failed for good with "node X is not in this cluster".

Found by an independent tester of [the earlier fix](short-pause-denies-a-healthy-node.md).

## The cause

The 2 s after which a node is taken not to exist could end before the worker suspected its own node. A worker that waited for
nothing never suspected it, and a partition of that node did not count at all.

## The fix

That time is now 3 s, which is longer than it takes to suspect a node, and it counts only while no node is suspect. A process whose task has
nowhere to go watches its own node.

## The cost

A task that is tied to a node which does not exist fails 1 s later, and up to 15 s later while some node is falling silent.

## The test

`a_worker_whose_node_is_paused_or_cut_off_while_another_joins_waits_for_that_node_if_its_task_is_tied_to_it`, among the staged faults.
