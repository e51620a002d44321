# What the shuffle of puts costs beyond the plain form

## The problem

In `bench/shuffle.py --form puts`, each map calls `put` on its pieces and returns their refs, and each reducer is passed a list
of refs. On one machine with 32 nodes, this form should take at most 1.5 times as long as the plain form. **It takes 1.75
times as long, so the limit is missed.**

We sampled every process with `perf`, and split the samples at the moment when the driver has all its refs. These are CPU
seconds for 2,000 x 2,000, from one run of each form on a busy machine, before the changes below.

| | Plain form | Puts: the maps | Puts: the reduces |
|---|---|---|---|
| Driver | 0.6 | 0.5 | 2.1 |
| Workers | 27 | 39 | 11 to 21 |
| Nodes | 32 to 42 | 44 | 16 |

The program waits for all of its maps before it submits a reducer, so the two phases cannot overlap. The maps alone take about
as long as the whole plain form. The second phase then waits for the driver, which builds and submits 2,000 lists of 2,000
refs on one thread. The costs were these:

- A map spent 9 s in `malloc` and `free`, against 3 s in the plain form. Each put made two allocations, which outlived the
  Python objects around them.
- A map copies each piece three times: into its put, into one segment when its refs are returned, and into the shared-memory
  arena. The plain form copies each piece once.
- The driver pinned and unpinned 2,000 records for each reducer, and visited each ref three times. A column's refs lie 64 KB
  apart, so each visit misses the cache.
- Each reducer's `get` holds 2,000 records and sends their locations to its node, which looks each one up. In the plain form,
  all reducers share one input list for that work.

## The options

**Cut small puts from shared blocks, and let equal lists of records share their pins (061bd87).** These are three runs of each
version in turn, at a load average of 30 to 125.

| `--form puts` | Before | After |
|---|---|---|
| The workers' CPU seconds | 52, 59, 59 | 49, 50, 44 |
| The driver's CPU seconds | 2.8, 3.4, 3.1 | 2.6, 2.5, 2.5 |
| Seconds, over those of the plain form just before it | 1.61, 2.14, 1.92 | 1.73, 1.83, 1.81 |

**Let a run of puts grow to 32 MiB and 16,384 pieces, from 4 MiB and 2,048.** A map makes about 4 MiB, so many maps had a second,
small record, which was striped separately. The columns then named different records, and could not share their pins. These are
three alternating rounds of two runs each on a quiet machine, on top of e64216f, with every answer checked.

| Seconds | Before | After |
|---|---|---|
| `--form puts` | 4.92, 4.95, 4.66, 4.68, 4.63, 4.66 | 4.53, 4.72, 4.51, 4.36, 4.45, 4.38 |
| The plain form | 3.12, 2.69, 2.66, 2.65, 2.54, 2.56 | 2.57, 2.89, 2.56, 2.54, 2.51, 2.69 |
| The ratio of the medians | 1.76 | 1.75 |
| The driver's CPU seconds, median | 2.11 | 1.90 |

**Make a reducer's list of refs an input list,** so that the driver, the worker and the node each handle the 2,000 records once
for all reducers. This was not built, because it changes how borrowed refs are counted. Using mimalloc in the extension was not
tried either, because a forked child may start a session of its own.

## The choice

Both of the changes that were built are kept. The second makes the puts about 4% faster, which is little more than the noise of
the plain form. Its price is that a pinned record can keep up to 32 MiB of unwanted pieces alive.

## The cliff on one node

A worker keeps a stored run's values for as long as they have only one holder, and they count towards its budget of 512 MiB. On one node that filled the
budget, after which each put was stored as a record of its own, with one holder all the same. So a worker now keeps such values only while some of its budget stays free.

At 1,200 x 1,200 on two workers, in two runs of each in turn with the `quick` profile and a load of over 200, all processes took 213 and 163 s of CPU before, and 35 and 40 s after. The plain form took 21 s.

That left the cliff for one task that puts more than the room that is left, and for an actor that keeps its puts. So **a worker that is within 96 MiB of its
budget stores each run whole as it fills,** by the path that stores runs for heirs. `put` does not wait for that. If the store lags or is full, the run stays in
memory, and at the budget puts are stored one by one as before, which slows the program or tells it that there is no room.

These are single runs with the `quick` profile at a load of about 30, of 400,000 puts of 2 KiB in a row.

| | A put within the budget | A put past it | Records |
|---|---|---|---|
| A task, at b26e5de2 | 4 to 10 µs | 100 to 145 µs | 139,904 |
| **A task, with runs stored whole** | 4 to 6 µs | **5 µs** | **25** |
| A driver, which is unchanged | 3 to 4 µs | 66 to 123 µs | |

**The cliff is still there for a driver.** Other processes know by the id of a driver's run that it is in the driver's memory, and named runs read it there. Storing it
needs a second kind of id, an upload for a remote driver and a retry after a failover. None of that is built.

The simulator's programs seldom fill a run, even with scaled sizes. So we also ran 300 seeds with every other put of a worker sending its run to the store, and none failed.

**What remains of the gap is flat.** At 1,400 x 1,400 on one node of seven cores, the puts took 38 s of CPU against 25. The extension had 6 s of the difference,
`malloc` and copies 3, and the interpreter and the node's own code 1.5 each. No function of Treadle's had 2% of the samples.

## Wrong guesses

- We guessed that the pins were most of the driver's time. They were a fifth of it.
- We guessed that the second records explained the gap. They explained a tenth of the driver's time.

## Measuring it again

Run `treadle up --nodes 32 --cpus 1`. After one job to warm the nodes, run `python bench/shuffle.py --address auto` with each `--form`.
