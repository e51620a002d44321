# A deadline belongs to the obstacle, not to each waiter

> [one-deadline.md](one-deadline.md) replaced the clocks that are described here. The reason for not giving each waiter
> its own clock still holds.

## The problem

A reader was told of a loss after 18 s of reads that failed, which we call *misses*. That clock began only when a task
was given to a node, so a task far back in a queue was told late. One of 42,856 simulator seeds showed that, after we
had biased them towards small stores, long disk stalls and flipped bytes.

We reproduced it on real processes. One holder's disk stalls, and another holder is partitioned from the reader's node
alone. Each row is 300 tasks on two slots, 300 calls to one actor, or a `get` of 20,002 objects whose first takes over a
minute to arrive. The figures are seconds until the last waiter was told, in single runs on a busy machine.

| Waiters | Disk, before | After | Partition, before | After |
|---|---|---|---|---|
| Tasks with the same input | within 30 | 18.3 | 48.1 | 18.3 |
| Tasks with an input each | 38.1 | 18.3 | 58.1 | 18.3 |
| Calls with an input each | 3 told in 60 | 18.3 | 3 told in 60 | 18.1 |
| Tasks whose slot is held by another | 48.1 | 18.3 | | |
| A borrower's get | over 60 | 20.2 | over 60 | 20.2 |
| The owner's get | over 60 | 20.2 | | |

## The options

| Option | Result |
|---|---|
| A clock for each waiter (the code before 0d7c8e7) | The "before" columns above. |
| A clock for each object | It would help only the first row, and would fail tasks that had merely met one node with a bad link. Not built. |
| **A clock for each obstacle** (0d7c8e7) | The "after" columns above. |

## The choice

- **A stalled disk is the same for every reader,** and only its node knows what is on it. So that node tells the owners,
  which treat the stall as any other loss, and it tells them again when the disk recovers. A node that has spilled reads
  one byte every 2 s if nobody else is reading.
- **A partition belongs to a pair of nodes.** A process counts its tasks' misses by reader and holder. It fails a queued
  task only if every node that could run the task has missed for 18 s, and at least once in the last two seconds. So a
  healed partition is forgotten with no message.
- **A `get` that is held up looks ahead** every 2 s, and first reads whatever has failed or has only silent holders.
  Before, a `get` that had begun to read did not even notice a loss that the owner had declared.

The simulator now also times each error of this kind as it arrives. Biased towards long stalls, it found 12 late errors
in 7,000 seeds before the change. Afterwards it found two older bugs. A task that was waiting for a slot on a node, and
had not yet asked for its inputs, was not told of any loss until its turn came (2 of 21,000 seeds). The owner now takes
such a task back. And a run of misses that suspicions had stretched past 30 s was forgotten, and began again (1 of
7,000). With both fixed, none of 21,000 seeds is late.

Nobody looks for a partition on behalf of tasks whose nodes are all busy with other work. That would have every node
monitor the holders of every queued input.

## Wrong guesses

Four things were wrong with how one reader's 18 s were counted (64bbf37, b5a9a9b). Each now has a test on real processes
that failed before.

| What happened | Before | Now |
|---|---|---|
| Both disks stall, and one gives a damaged copy after 15 s. The second read, which verifies checksums at the holder, began the 18 s again. | told after 33.3 s | under 20 s |
| The same with one copy. The rerun that followed had 22 s of its own. | told after 37.4 s | ends 26 s after the first read |
| The only holder is killed 20 s into a slow read. All that time counted as missing, so nothing was computed again. | an error | the value |
| A task misses an input, gets it, and misses again more than 30 s later. The first miss still counted. | an error | the value |

We found the second by biasing the simulator by hand, in 4 of 28,570 seeds, and the last two by reading the code. A task
does not know how long its node waited for a replica that proves to be damaged, so it assumes 5 s.

In another simulated run, a rerun needed a piece that had been freed. Its reader waited 20 s while the owner tried to
make the piece, and only then began its own 18 s of misses. Since 7630a1a that wait counts.

## Measuring it again

```sh
pytest -rP -k far_off    # as root
```
