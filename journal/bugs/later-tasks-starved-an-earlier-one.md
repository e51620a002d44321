# Later tasks starved an earlier one

## How it showed

In the check, a task that was submitted during packet loss started 129 s later, and 109 s after the loss had ended. Thousands of
the same driver's later tasks ran meanwhile. No fault is needed. While 32 threads each ran one task after another on a stored
input, a task with no input did not start at all.

Found by the black-box check, in a search for the cause of [stalled reads](remote-reads-stall-after-packet-loss.md).

## The cause

Whenever a node had room, the owner gave it the tasks that preferred it, for their inputs or for a warm worker. A task that
preferred no node got only the room that was left, and under a steady load none was.

## The fix

After eight tasks have overtaken the first task that prefers no node, that task takes the next one's place
(`owner/placement/class.rs`). A strict order of submission was rejected, since a pipeline would then make all its intermediate
results before it used any.

## The cost

Where each task without inputs feeds more than eight others, the first stage now runs somewhat ahead, and more results are stored
at once. A shuffle is not affected, because its reducers wait for all its maps.

## The test

`test_a_task_starts_although_later_tasks_with_stored_inputs_keep_the_node_busy` in `tests/scheduling/test_starvation.py`.
