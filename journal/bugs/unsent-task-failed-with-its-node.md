# A task that had never left its owner failed with its node

## How it showed

In seed 78001090 a task with no retries got `NodeDied` at 33 s. It first reached its paused node at 57 s.

Found by the simulator.

## The cause

The channel's window was full, so the attempt had never been put in a packet. The owner counted it as sent.

## The fix

When a node is given up on or dies, the owner takes such attempts out of the channel, and treats them as handed back.
An attempt that was in a packet may have started, whether or not it was acknowledged, so that still fails. To have each start confirmed would cost such tasks a round trip.

## The cost

None.

## The test

`a_task_with_no_retries_that_has_never_left_its_owner_outlives_the_node_that_it_was_meant_for`, in the simulator's `staged_faults/repeats.rs`.
