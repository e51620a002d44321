# One deadline for waiters

> [chained-silences.md](chained-silences.md) later kept a move, a pause or a hand-off from restarting this deadline.

## The problem

Six clocks decided when a waiter was told of a loss. Each reader was allowed 18 s of failed reads (*misses*), of which
its first read counted for at most 14 s, and each pair of nodes was allowed 18 s too. A rerun had 22 s, misses followed
by a rerun had 26 s, and a stalled disk had 18 s. Each clock began when its cause was *detected*, so slow detection used
up the 30 s unseen. With TCP dropped and heartbeats passing, 8 s of detection and 22 s of rerun already missed the
promise. And while a holder was only suspect no clock could run out, so a link that flapped told nobody.

## The options

Only one design was built (25d7715), and it is compared with the old code in single runs.
[read-deadlines.md](read-deadlines.md) has the measurements that had already ruled out a clock for each waiter, and is
the source of the earlier figures below. The table gives the seconds until the last of 300 waiters was told.

| Fault | Before | Now |
|---|---|---|
| The only copy is on a stalled disk: tasks, calls | 18.3 | 14.5 |
| The same, at the end of a long get | 20.2 | 15.2 to 16.4 |
| A partition that the owner does not see: tasks, calls | 18.1 to 18.6 | 19.2 to 19.5 |

A figure can be under 15 s, or under 20 s, because a source is last known to be good a little before the fault.

## The choice

A waiter is told 20 s after its source was last known to be good. The [failure detector](failure-detector.md) and the
[disk monitor](disk-monitor.md) report that moment, so the time that detection takes no longer matters. A replica on a
stalled disk counts like a replica on a silent node.

The deadline is 20 s because the owner cannot tell a slow read from a stuck one, so a reader that is reading at the
deadline is told when that read misses, up to 8 s later. The compiler checks that this ends before 29 s, and that every
other path ends before 25 s. The price is that a rerun has about 4 s less than before. That costs less than it did,
since [the error is no longer final](transient-losses.md).

A long `get` checks ahead for lost objects that it has yet to read. That check moved from the Python extension into the
core, where a scripted test runs it.

### Losses by stripe

The [stricter simulator](strict-simulator.md) showed that a loss was declared for a whole record when one of its stripes
had no copy. Pieces that were intact, even on the reader's own node, were reported lost for good. Since 96a1e7f only
that stripe is lost. Shared input lists still know only records, so while any record is partly lost, each task's inputs
are checked one by one before it is sent.

### What is left

- Nobody looks for a partition that the owner cannot see on behalf of tasks whose nodes are all busy with other work.
  Since nodes [route round partitions](routing-around-partitions.md) that is not needed: an owner that reaches both sides
  has a node that can relay between them, so such a task has lost nothing. `staged_faults/partitions.rs` stages it.
- An actor's call whose input fails its checksum, with no other copy in reach just then, failed for good, because later
  calls might have run by then. Since 9bc4697 it waits in its turn.

### A rerun gets four seconds more

A result that has lost both copies may not be computed again for 15 s, since its task's effects could repeat. That left 5 s before the deadline.
When forty jobs with tasks of 5 s lost a tenth of 100 machines, eight or nine got an error a moment before their bytes.

| Option | Why not |
|---|---|
| Start the rerun sooner | A pause of 10 s must repeat no task. |
| Move the deadline for every cause | A read that begins just before it may take 8 s to miss. Only a rerun needs the time. |
| Wait only if the function's usual time fits | A short rerun may be queued behind long tasks, and a borrower knows no such time. |
| **24 s while a rerun is under way, and 25 s for a borrower whose owner answers** | Chosen. None of the forty gets an error. A small read still fails at 28 s, and borrowers of a delayed task give up at 26 s. |

A rerun of over 8 s still gives an error that is not final. The promise of 30 s leaves no more, and `patience` is for that.

## Wrong guesses

We had hoped to keep no state for readers. Three things remain.

- **A reader times its own outage.** A disk that stalls for 15 s and then gives a damaged copy has been "good" in
  between, and only the reader knows that the object never was. The rerun that follows inherits the reader's start.
- **One miss counts for at most 15 s.** A borrower may go to holders that died an hour ago, and must have time to ask
  the owner.
- **A partition between two nodes has its own clock,** because the owner sees both sides as healthy.

## Measuring it again

```sh
pytest -rP -k far_off    # as root
```
