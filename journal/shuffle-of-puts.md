# What the shuffle of puts costs beyond the plain form

On one machine with 32 nodes, `bench/shuffle.py --form puts` should take at most 1.5 times as long as the plain form. **It does not yet.**

## Where the time goes

We sampled every process with `perf`, and split the samples where the driver has all its refs. These are CPU seconds for 2,000 x 2,000, from one run
of each form on a busy machine, before the changes below.

| | Plain form | Puts: the maps | Puts: the reduces |
|---|---|---|---|
| Driver | 0.6 | 0.5 | 2.1 |
| Workers | 27 | 39 | 11 to 21 |
| Nodes | 32 to 42 | 44 | 16 |

No one thing is to blame. The two phases cannot overlap, and the second waits for the driver, which builds and submits 2,000 lists of 2,000 refs on one thread.

- A map spent 9 s in `malloc` and `free`, against 3 s in the plain form. Each put made two allocations, which outlived the Python objects around them.
- A map copies each piece three times: into its put, into one segment when its refs are returned, and into the hatch. The plain form copies it once.
- The driver pinned and unpinned 2,000 records for each reducer, and visited each ref three times. A column's refs lie 64 KB apart, so each visit misses the cache.
- Each reducer's `get` holds 2,000 records and sends their locations to its node, which looks each one up. Tasks' inputs share one table for all that.

## What was changed

The pieces of a run of puts are now cut from blocks of up to 64 KiB (`owner/objects/parts/puts.rs`). Equal lists of records share one set of pins
(`owner/objects/parts/table/pinned_lists.rs`), and a list of refs is encoded in one pass. These are three runs of each version in turn, at a load average of 30 to 125.

| `--form puts` | Before | After |
|---|---|---|
| The workers' CPU seconds | 52, 59, 59 | 49, 50, 44 |
| The driver's CPU seconds | 2.8, 3.4, 3.1 | 2.6, 2.5, 2.5 |
| Seconds, over those of the plain form just before it | 1.61, 2.14, 1.92 | 1.73, 1.83, 1.81 |

We had guessed that the pins were most of the driver's time. They were a fifth of it.

## What would close the gap

A reducer's list of refs could become a table, as its inputs would. The driver, the worker and the node would then each handle the 2,000 records once for all
reducers. That changes how borrowed refs are counted, so it needs its own design. Using mimalloc in the extension was not tried.

To measure it again, run `treadle up --nodes 32 --cpus 1`, and then `bench/shuffle.py` with each `--form`, after one job to warm the nodes.
