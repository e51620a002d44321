# Reads are served under a budget of bytes

## The problem

One task read 2.7 GB of spilled objects from a node with a store of 64 MiB. The holder loaded all of it at once and
peaked at 2,604 MiB. The reader's node collected all of it before it told the worker, and peaked at 2,605 MiB. Nothing
limited how many such tasks ran together. Only the [proxy fetch](proxy-fetch.md) had flow control, and that was for each
reader, so its sum had no bound.

## The options

Only one design was built (c2c4586 and the commits that follow it). We weighed these alternatives on paper.

- *Mapping spill files.* The kernel could then reclaim the pages. But an I/O error becomes `SIGBUS`, and a stalled disk
  would block the threads that encrypt for every link.
- *Returning credit when a buffer is dropped.* That is exact, but it lives outside the core, where the simulator cannot
  reach it, and a paused reader would keep its credit from everyone else for an hour.
- *A holder that streams the whole answer.* It saves a round trip for each step, but needs a cursor for each request and
  a message to cancel it, and it cannot tell that the reader's worker is behind.

## The choice

- **The holder loads data only within a budget of bytes, or *credit*.** Credit returns when the reader has acknowledged
  the reply, because the transport keeps the reply until then. A relay [has a credit of its
  own](routing-around-partitions.md).
- **A reply takes about 4 MiB from the disk.** It covers the first pieces that were asked for, or one range of a piece
  over 8 MiB, and the reader asks for the rest. So the holder keeps no state between requests, and another holder can
  carry on from the same offset.
- **A read of over 16 MiB is paced and streamed.** Its requests go under a window for each source and [one for all](catching-up.md), and its pieces go on
  to the worker or driver as they come. Smaller reads, which include the [main job](main-job.md)'s, still go as one
  request to each node.
- **Tasks are admitted by the size of their inputs.**
- **A long read does not fill the cache** unless it is repeated, as in the 2Q algorithm.

The table gives peaks of resident memory (`VmHWM`, which includes shared memory) in MiB, with stores of 64 MiB. Each is
a single run on a machine with a load of 60 to 370, so the times mean little: the first line took 9.9 s both before and
after.

| The read | Holder | Reader's node |
|---|---|---|
| Before (2f282e7): a task, 340 objects of 8 MB | 2,604 | 2,605 |
| The same task | 58 | 18 |
| The same as one `get` | 58 | 19 |
| The same task, and the reader has a store of 16 GiB | 58 | 32 |
| The same task, on the holder | 18 | |
| A task, 10,000 objects of 270 kB | 77 | 43 |
| A `get`, 27 objects of 100 MB | 18 | 159 |
| A task, 3 objects of 900 MB | 18 | 869 |
| The same, on the holder | 11 | |
| 8 nodes each read 100 objects of 8 MB | 98 | 78 |
| 8 processes on the holder each get 2,000 objects of 270 kB | 114 | |

The two lines that read on the holder with large objects need a caution. Such an object is loaded straight into the
shared memory that the worker will map, and the node unmaps each step when it has filled it. The machine holds the
object once, as the worker's copy.

The simulator's values are too small to reach most of this code. We ran 4,000 seeds with the steps, windows and credits
made 512 times smaller. That found no wrong value and no hang. One seed missed its deadline because 8 KiB ranges over a
slow link took over 30 s. Each seed [now draws such a scale](scaled-thresholds.md).

### What is still not bounded

- One object is in memory whole when it first arrives at a node, when it is copied in a repair, and when it is
  verified after a failed checksum. A load that is larger than the credit goes alone.
- The reader's node holds the ranges of one large object until it has them all, and then joins them.
- Each reader that falls silent keeps up to 8 MiB in the holder, which is not counted against the others.
- Calls to an actor are not admitted by size. Their inputs pile up in the actor's process if it is slower than its
  callers.

## Wrong guesses

We expected credit alone to bound many local readers. Eight of them took the holder to 308 MiB. Each link has 24 MiB of
[shared memory that is meant to be reused](shared-memory-arena.md), and the workers kept their streamed pieces in it.
Streamed pieces now go by the socket.

## Measuring it again

```sh
PYTHONPATH=tests python -m drills.spilled --how task --count 340 --size 8000000 --readers 1
```
