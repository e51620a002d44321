# A node obtains its store's pages while it is idle, and keeps them

## The problem

On one-core virtual machines, supplying fresh pages was 13% of the busy time when ten main jobs ran on 100 of them
(`post_alloc_hook` in `perf`). [Freed pages were kept for 7 s](fresh-pages.md), which is shorter than a job, and a first job had
none. Whenever memory was a little short, all the kept pages were dropped.

### The roofline, derived afterwards from recorded figures

A node's 260,000 faults in the first job below are 1 GiB of fresh pages, which cost 0.51 CPU seconds. That is all that a warm store can
save. The median saving was 0.56 s, so within the noise it saves all of it.

## The options

These are CPU seconds for each GiB in a small C program, once, on a busy Firecracker guest.

| | Small pages | Huge pages |
|---|---|---|
| First touch | 0.51 | 2.27 |
| Gathering pieces of 2 KiB | 0.11 | 0.22 |
| Writing with `O_DIRECT` | 0.08 | 0.04 |
| Touching again after `MADV_FREE` | 0.08 | 0.05 |

| Option | Outcome |
|---|---|
| `MADV_FREE`, so that the kernel takes what it needs | Rejected. A page that is written again stays on the kernel's list of inactive files until reclaim meets it: that list grew by 1,029 MiB, and was still 1,026 MiB longer after every page had been written. `MemAvailable` counts that list, so a full store would look free to the [brake](memory-brake.md) and to every other program. |
| Huge pages, since idle time would pay for them | Not built. They gain nothing clear once they are there. |
| **Keep ordinary pages, and give back what the machine lacks** | Chosen (6baea04c). The node already watches memory while it holds much, and giving pages back is faster than spilling them, so this is no worse for others than a full store. |

## The choice

- A busy node keeps freed pages for a minute, and an idle one for 7 s.
- A node with `--warm-memory` touches that much at nice 19 while it is idle and a third of the memory is available, and never ages it.
  By default that is the whole store on a machine that the nodes have to themselves: they have all of its CPUs, and listen beyond
  loopback. A laptop's cluster, an embedded node and a container with some of a machine's CPUs stay small.
- Kept pages go back as needed to leave a sixth of the memory available. They count as available, so nothing is spilled or refused for them.
  The brake's thread [watches for that](bugs/warm-store-got-fast-allocations-killed.md).
- Slabs grow with the pool, since a freed output of 100 MB could not serve one of 101.

The first job on four one-core nodes, 500 x 2,000. Three runs in turn, in the `quick` profile, on a host with a load of over 100:

| | The median node's CPU seconds | Its page faults, thousands | All CPU seconds |
|---|---|---|---|
| ce3a812a | 1.62, 1.47, 1.55 | 254 to 265 | 12.6, 12.1, 12.5 |
| Now, cold | 1.65, 1.38, 1.65 | 237 to 265 | 13.5, 11.3, 12.9 |
| **Now, warm** | 1.04, 0.92, 0.99 | 4 to 6 | 10.4, 9.2, 9.4 |

On one of the 100 machines, beside other changes, the node's `post_alloc_hook` fell from 6.5% of all samples to 1.3%.

The price is that such a node's resident size is its store's, even when it is idle, and the kernel's cache has that much less room.
A task that sizes itself by the available memory sees less than it could have. Memory files, which hold large single values, are still fresh.

## Wrong guesses

- The first version gained nothing at all: the job took 307,000 faults in a store that had been touched. [Starting the zygote forks the node](bugs/starting-a-zygote-made-the-store-cold.md).
- Starting the zygote in advance too was not built. Part of its 0.2 s was compiling Treadle, because the measuring
  machine had `PYTHONDONTWRITEBYTECODE` set, and a zygote that lives for ever would miss what is installed later.

## Measuring it again

```sh
python bench/node_cost.py --pin --nodes 4 --size 500 --reduces 2000 --jobs 1 --pause 7 --warm
```
