# The store gives way before a worker is killed

## The problem

The store kept 40% of the machine while tasks were killed for memory. It did spill in a shortage, but that came too late and did not last:

- It began within the last 128 MiB. The workers' limit is a sixteenth short of what they can reach, which from 2 GiB on comes first.
- What it spilled went to the node's pool of freed pages, where no worker could use it.
- New parts were admitted up to the store's full size, and took the room again.
- A task that could be retried was killed at once, even if the store was about to free enough.
- A node with no task took no samples, so it never noticed a driver.

Admission used each record's mean piece. A hot reducer has twenty times that, so it was run beside others as if it were small.

## The options

| Option | Outcome |
|---|---|
| A smaller store | Every job that fits today would spill, and the largest reducer would still be a fixed share of the machine. |
| Lower the store's capacity as workers grow | Rejected on paper. The capacity also decides when a part is refused, so with a full disk some other program's growth would fail a `put`. |
| Pause the stream to a worker while the store spills | Not needed. The [brake](memory-brake.md) pauses the worker, and the stream's credit then runs out. |
| **Spill to keep twice the workers' margin free, and the inputs that are on their way** | Chosen. New parts wait while the store is over an eighth of its size and its disk works. There is no victim while spilling would be enough. |

For the size of a task's inputs:

| Option | Outcome |
|---|---|
| Each result reports its largest pieces | Not built. It adds to every entry of every input list, and a job with 4,000 reducers has 20 hot ones, whose pieces are not always the largest. It is what placement will need. |
| Look up every piece of every task | It would undo the fast path, on which the core loop does nothing for each piece. |
| **Look at 64 records, and at all of them only if those suggest 8 MiB or more** | Chosen. Pieces on other nodes are scaled by what the local ones show. |

## The numbers

`shuffle.py --size 2500 --reduces 200 --mean-bytes 10240` on four machines of 0.9 GiB, whose hot reducer has about 470 MB, was right in
34 s with nothing killed. On the same data 0.1.0 killed the reducer twice, at 557 MiB, and failed. That is one run of each, with [inputs held once](inputs-held-once.md), on a host with a load of 200. It does not say what
each change gains alone. `tests/faults/test_memory_budget.py` has the cases of a reducer, a growing task and another program.

[Merged runs](merged-runs.md) then brought two kills back. Their bands use the room that the store's replicas leave, so they took what
was spilled for the reducer, and the monitor did not count them as memory that could be freed. They now get no room in a shortage. Two
further runs were right in 23 and 11 s, with nothing killed.

## What is left

- A task none of whose inputs are on its node is still admitted by their means, and so is one whose only large piece is in a record that is
  neither probed nor among the 32 largest.
- Nothing pauses a driver. One that grows faster than the disk writes meets the kernel.
- The bulk inputs of the running tasks are still limited to the store's size, although workers could now have more.
- A node that holds 64 MiB or more is sampled while it is idle, once a second unless memory is nearly gone.
