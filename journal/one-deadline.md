# One deadline for waiters

**The problem.** Six clocks decided when a waiter was told of a loss: 18 s of misses for each reader, of which the first read counted
for at most 14; the same for each pair of nodes; 22 s for a rerun; 26 s for misses followed by a rerun; and 18 s for a stalled disk.
Each began when its cause was *detected*, so slow detection used up the 30 s unseen. With TCP dropped and heartbeats passing, 8 s of
detection and 22 s of rerun already missed the promise. And while a holder was only suspect no clock could run out, so a link that
flapped told nobody.

## The rule

A waiter is told 20 s after its source was last known to be good (`owner/faults/availability.rs`, 25d7715). The failure detector and
the disk monitor report that moment, so the time that detection takes no longer matters. A copy on a stalled disk counts like a copy
on a silent node. Only this design was built. [faults.md](faults.md) has the measurements that ruled out a clock for each waiter.

**Why 20 s.** The owner cannot tell a slow read from a stuck one, so a reader that is reading at the deadline is told when that read
misses, up to 8 s later. `timing.rs` asserts that this ends before 29 s, and that every other path ends before 25 s. The price is that a
rerun has about 4 s less than before. That costs less than it did, since [the error is no longer final](transient-losses.md).

Seconds until the last of 300 waiters was told, in single runs. The earlier figures are from [faults.md](faults.md).

| Fault | Before | Now |
|---|---|---|
| The only copy is on a stalled disk: tasks, calls | 18.3 | 14.5 |
| The same, at the end of a long get | 20.2 | 15.2 to 16.4 |
| A partition that the owner does not see: tasks, calls | 18.1 to 18.6 | 19.2 to 19.5 |

A figure can be under 15 s, or under 20 s, because a source is last known to be good a little before the fault. To measure again, run
`.venv/bin/pytest -rP tests/test_faults.py -k far_off` as root.

## What the rule did not remove

We had hoped to keep no state for readers. Three things remain.

- **A reader keeps its own outage.** A disk that stalls for 15 s and then gives a damaged copy has been "good" in between, and only
  the reader knows that the object never was. The rerun that follows inherits the reader's start.
- **One miss counts for at most 15 s.** A borrower may go to holders that died an hour ago, and must have time to ask the owner.
- **A partition between two nodes has its own clock,** because the owner sees both sides as healthy.

A long get's look-ahead moved from the Python extension into the core (`owner/faults/look_ahead.rs`), where a staged test runs it.

## Losses by stripe

The simulator's stricter ledger showed that a loss was declared for a whole record when one of its stripes had no copy. Pieces that
were intact, even on the reader's own node, were reported lost for good. Since 96a1e7f only that stripe is lost. Tables of inputs still
know only records, so while any record is partly lost, each task's inputs are checked one by one when it is reviewed.

## Still open

- Nobody looks for a hidden partition on behalf of tasks whose nodes are all busy with other work.
- An actor's call whose input fails its checksum, with no other copy in reach just then, fails for good. Later calls may have run by
  then, so it cannot be sent again in its turn.
