# Spill from 80% full, and delay acknowledgements until there is room

> [fresh-pages.md](fresh-pages.md) later changed which replicas spill first and when, and
> [byte-credit.md](byte-credit.md) bounded the memory for reading them back. [merged-runs.md](merged-runs.md) changed the files.

## The problem

A job can be larger than all the stores together, and it must still give the right answer. A node's memory must stay
near the size of its store meanwhile. But a new replica is already in memory by the time that the store hears of it, and
a disk can be slow, full or stalled.

## The options

This entry was written afterwards. Only the last option was built (a431630), and the others have no measurements.

| Option | Why not |
|---|---|
| Evict results, and recompute them when they are needed | Puts and actors' results cannot be recomputed, and saved data must not be lost. |
| Map files, and let the kernel page them | An I/O error becomes `SIGBUS`, and a stalled disk blocks whichever thread touches the page. |
| A file for each object | The main job has 4 million objects of about 2 KiB. |
| Sync spill files, so that they outlive a restart | A node has a new identity at each start, and never believes an old disk. The second replica is what gives durability. |
| **Write whole segments and stripes to unsynced files** | Chosen. |

## The choice

- A node spills when its store is over 80% full, starting with the oldest data. The 80% was not compared with other
  values.
- A replica that overfills the store is not acknowledged until spilling has made room. That is the backpressure, since a
  job's tasks wait once 64 MiB for each CPU of their results is unacknowledged.
- If the disk cannot help, the newest replicas are refused, so old objects stay and new ones go to other nodes or fail
  with `OutOfDiskError`.
- A replica whose pieces have mostly been freed is compacted.

In one run, a shuffle of 6 GiB through 2 GiB of stores gave the right answer in 9.6 s, with 10.4 GiB on disk at the
peak.

The store's size bounds only the replicas that a node keeps. Beyond it are the cache and the prefetched inputs, which
may each be a quarter of the store's size, and the inputs and uncommitted results of running tasks. In that shuffle, a
node with a store of 256 MiB now peaks at 457 MiB.

## Wrong guesses

In that shuffle with a barrier, on 8 nodes of 4 CPUs, the largest node first peaked at 630 MiB with a store of 64 MiB,
and at 884 MiB with a store of 256 MiB. We suspected the inputs of running tasks, unacknowledged frames, and the freed
pages that [the buffer pool](store-memory.md) keeps. It was none of them. We sampled `smaps` by kind of mapping, in a
1,500 x 1,500 shuffle through stores of 64 MiB. These are the MiB of the largest node, in single runs.

| | The pool | Other threads' heaps | The whole process |
|---|---|---|---|
| A buffer for each piece read from disk | 130 | 304 | 459 |
| Neighbouring pieces share a buffer from the pool (7f062ce) | 137 | 10 | 173 |

A piece of 2 KiB is too small for the pool, so it came from `malloc`, on whichever of sixteen threads read it. glibc
gives each thread a heap of its own, and each stayed as large as it had ever been.

We also assumed that a full node could simply refuse its own processes' new objects. That gave `OutOfDiskError` while
other nodes had room. Since 47763b8, a full node sends both replicas elsewhere.

## Measuring it again

```sh
python bench/footprint.py overflow retention
```
