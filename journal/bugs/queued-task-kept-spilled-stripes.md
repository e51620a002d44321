# A queued task kept the spilled stripes in memory

## How it showed

In the heavy night on 400 one-core machines of 4 GiB, 13 of the largest job's 50 hot reducers were killed for memory at about 90% of their
1.87 GB of inputs. In five such machines' timelines, the store wrote all of its 1.2 GB to the disk within four seconds of the reducer's start.
Yet the available memory fell to 120 MiB, and paused only briefly at a sixth of the machine, where the node gives back its freed pages.

Found by the heavy night on 400 machines.

## The cause

A task's inputs are gathered while it is still queued. A piece that is in the store's memory is taken as a slice of its stripe, and keeps
all of the stripe. The reducer that was queued behind the hot one had a piece of every stripe, so spilling freed nothing, while the store
reported itself empty. On one node, 28 kB of a queued task's inputs kept enough that a task was killed at 206 MiB of 768.

The first guesses were the band cache, the warm pages and the brake. None of them is needed to show it.

## The fix

While memory is short, a node holds no stored inputs for a task that has no slot. It drops those that it has, and fetches none ahead.

On four nodes, one of them limited to 1,000 MiB, a reducer of 651 MiB with eight others queued behind it failed in both runs before the
fix. In both runs after it, nothing was killed.

Copying each piece out of its stripe was rejected on paper, because every shuffle would pay for it, on the core's thread.

## The cost

What had been fetched ahead, at most 256 MiB, is fetched again when its task has a slot. A node with memory to spare does as before.

An actor's queued calls keep the inputs that they have, since a recalled call relies on its fetch going on. Those that are beyond the
actor's window can therefore still keep stripes in memory.

## The test

`test_the_small_inputs_of_a_queued_task_do_not_keep_their_spilled_stripes_in_memory` in `tests/faults/test_memory_budget.py`, and
`a_shortage_takes_the_inputs_of_queued_tasks_which_ask_again_when_they_have_a_slot` in the executor's tests. The simulator takes no samples of memory.
