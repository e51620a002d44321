# What a round of a short shuffle waits for

## The problem

An iterative job, such as PageRank, is a hundred or more shuffles of about 250 x 250 in a row. At b26e5de2 it took eight times as long as its own Python
on all cores, and the aim was to halve that. Outboxes, kept stages, checkpoints and admission have been added since, and each could have made a round wait.

**The aim is missed, and nothing was changed.** None of the new mechanisms makes a round wait.

## What was measured

These are single runs of 20 rounds of `bench/pagerank.py`, with the `quick` profile, on seven cores of a machine with a load of 30. The job's own Python takes 0.45 s.

| Seconds, and the driver's CPU seconds | b26e5de2 | Now |
|---|---|---|
| One node | 6.8, 2.2 | 7.1, 2.5 |
| The same, with `--pieces-only` | 4.6, 1.1 | 4.1, 1.0 |
| Seven nodes | 4.4, 2.1 | 4.7, 2.2 |
| The same, with `--pieces-only` | 3.4, 1.1 | 3.1, 1.1 |

To look for timers, tasks that do nothing else reported their times, and the driver read each round before it submitted the next. Each cell has the medians of two runs on seven nodes.

| Milliseconds for a round | b26e5de2 | Now | Now, from the last map's start to the first reducer's |
|---|---|---|---|
| 30 x 30, pieces of 1 KB | 9, 14 | 16, 11 | 5, 4 |
| 30 x 30, 10 KB | 15, 24 | 28, 23 | 13, 10 |
| 30 x 30, 100 KB | 57, 86 | 82, 86 | 32, 27 |
| 250 x 250, 1.3 KB | 84, 117 | 116, 104 | 15, 25 |

The two runs of one version differ as much as the versions do. No round of the two smallest shapes took over 50 ms.

## Where the time goes

- **A reducer that has one input of its own shares no input list.** PageRank's reducer takes its part's old ranks beside its 250 pieces. So the driver pins,
  watches and sends 251 records for each reducer, and the node looks each up. That is half of the driver's 110 ms for a round, which no number of cores shortens.
- **The other half of the driver's time** remains with shared lists. Making the 62,500 refs and submitting the tasks takes about 25 ms of it.
- **A small array costs the workers 9 µs,** from one task to the next, of which the job's own Python is about 2.5. The profile is flat: `malloc` and `free` have
  a seventh, and copying, zeroing and checksums an eighth. No other function has 3%.

## The options

- **Give a task one shared list and a few inputs of its own.** `--pieces-only` shows the gain: half of the driver's time, and a third of the job's. It is not built, since
  a task's inputs are one list in the protocol, the lineage, recovery, resumption and the node's reader.
- **Take the change in a separate task,** so that the reducers have only their pieces. A program can do that today.

## Wrong guesses

We expected a round to wait for an outbox's flush, or for a tick. It waits for CPU time.

## Measuring it again

Run `python bench/pagerank.py`, with and without `--nodes 32`, `--stepwise` and `--pieces-only`.
