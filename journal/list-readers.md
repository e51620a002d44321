# Reducers that take a list of refs: hold most of them back, and read ahead for the rest

## The problem

Ray Data's reducers take a list of refs, and get them a few at a time. Out of core, such a shuffle had not ended after 100 s, where
plain arguments took 9 s. A node of one CPU had 70 workers.

1. A list is no dependency, so the reducers were ready at once. They even overtook the maps, since they preferred a node.
2. Each blocked, and lent its slot to the next.
3. Those that were queued before any map had ended were placed nowhere near their inputs.
4. Each `get` asked the driver where 16 results were, and gave up its slot if the answer took 10 ms.
5. Each `get` was a round trip to the node, with a job for its disk threads.

## The options

| Option | Verdict |
|---|---|
| Wait for every ref in a list (not built) | It deadlocks a task that must `wait` on them, time out or cancel them. |
| Lower the node's limit on waiting tasks (not built) | The node does not know whether the awaited work is moving, so it must relent after 100 ms. It also leaves the tasks on the wrong nodes. |
| **The owner sends a node as many early readers as it has slots** | The owner knows which refs are pending, and whether they are getting anywhere. |
| Make each `get` fetch more than it asks for (not built) | A paused holder of something that was never asked for would make a `get` time out. |
| **Read ahead in the background** | A `get` waits for it for two ticks at most, and a miss only turns it off. |

## The choice

**An early reader** is a function with refs to more than 8 of its submitter's records, of which some are pending. The first ones
start at once. The others wait at the owner until their refs are ready or an early one has ended, and are then placed afresh. If
the oldest one's refs make no progress for 2 s, or for twice the usual time of the task that they wait for, each node's
allowance doubles. So readers that must all start together still do: a hundred on two CPUs need six doublings.

**A worker remembers** where the driver's results are for 10 s, as it did for other workers' results. A task whose list was ready
when it was sent keeps its slot for a second while it asks.

**From the second `get` in the list's order,** the worker reads up to 8 MiB ahead, and at most 16 times what the task has asked for.

## What each step gained

1,000 x 2,000 pieces of 2 KiB, four nodes of one CPU, 2 GiB for all. A `quick` build on four cores, at a load of about 80.

| | Seconds | The nodes' CPU seconds | Workers |
|---|---|---|---|
| Before | stopped at 100 | | 70 on a node |
| Early readers held back, and locations remembered | 28.9 | 43 | 8 in all |
| And reading ahead | 14.1, 15.4 | 22, 24 | 8 in all |
| Plain arguments | 8.3, 8.9, 10.6, 9.3 | 18 to 20 | 4 in all |

In turn, that is 1.33 and 1.66 times the time of plain arguments, where the limit is 1.5. The nodes read 0.92 times the data.
The first two changes were not measured apart. All processes together now use 1.28 times the CPU time of plain arguments. Most of
the rest is the refs themselves: a Python object and a record for each.

## Wrong guesses

We reckoned that a `get` of 16 small pieces would cost about 200 microseconds, and that reading ahead might not be needed. It cost
over 600 on four busy cores.

## What is left

- A list that is read in another order, or two that are read in step, still cost a round trip for each `get`. So do a driver's.

## Measuring it again

```sh
python bench/out_of_core/run.py 2KiB batches --shrink 2 --no-floor
```
