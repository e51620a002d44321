# A stream's refs are ordinary inputs, which the node hands over in batches

## The problem

A worker had to hold all of a task's inputs. One hot key can give a reducer more than a machine has, and more reducers do not
split a key. A list of refs with `get` inside did fit, but it starts before its inputs exist, and costs the driver a borrow for
each ref.

### The roofline, derived afterwards from recorded figures

This disk moves [1.4 to 1.9 GiB/s](runs/store-baselines.md) on a quiet machine, so a spilled GiB takes at least 0.5 to 0.7 s. A stream
takes 0.9 to 1.2 s. From memory, the two copies take 0.22 s at [0.11 CPU seconds a GiB](warm-store.md), and a stream takes 0.48 s.

## The options

Only the last was built. The others lose by construction.

| Option | Why not |
|---|---|
| A Python iterator over a list of refs | The driver encodes, pins and lends maps times reduces refs. The task starts early. |
| Inputs to the owner, but the worker is given their locations and calls `get` | The worker needs a record and a borrow for each piece. It knows only each record's mean piece, and a hot reducer's are a hundred times that. |
| The node serves batches, and a miss ends the attempt, as it does before a start | One lost piece would repeat a whole reducer, and would fail a method or a task with no retries. |
| **The node serves batches, and a batch that misses is borrowed and got** | |

## The choice

The template says from which position a task's inputs are streamed. To the owner they are inputs like any others, so the shared
input list, placement, pinning and lineage did not change.

- **The node cuts the batches,** at 8 MiB, since it knows the real size of each piece that it holds. Pieces of unknown size
  begin with one to a batch, and then follow what the last batch weighed.
- **The first batch goes with the task.** So a stream that fits in one takes exactly the path of plain arguments.
- **The worker has one batch in hand and one on its way.** A task is admitted by that, or by three times its largest value.
- **A miss becomes a `get`,** which already waits for repairs and reruns, lends its slot, and keeps the first miss's deadline.
- **The owner tells the waiters of a loss.** A reader may not come to a lost input for an hour, and a call may be queued behind
  a long one, so leaving it to the loop would break the 30 s. After a loss the node
  [tells the owner how far the task has read](bugs/stream-failed-for-an-input-that-it-had-read.md).

## The figures

A `quick` build on four cores of a machine at a load of 30 to 90. One node in a control group of 2 GiB, and 6 GiB in arrays of 64 KiB.

| Reader | Seconds a GiB | The worker's peak, MiB |
|---|---|---|
| **One stream of 6 GiB** | 1.18, 0.88 | 101 |
| The same spilled inputs, in 24 streams | 0.97, 0.93 | 101 |
| The same, as 24 lists of plain arguments | 1.17, 1.36 | 337 |
| A stream of 256 MiB that was never spilled | 0.48 | 85 |

So a byte costs no more for being part of a large stream. It costs twice as much for coming from the disk.

The shuffle of 1,000 x 2,000 pieces of 2 KiB, out of core, took 11.5, 11.9 and 9.1 s with streams, and 8.3, 8.9 and 10.6 s with
arguments. The nodes' CPU seconds were 22.9, 17.7 and 18.6, against 19.0, 19.2 and 20.0.

With 2,000² pieces of 64 bytes in memory, the reducers cost the driver 0.41 s of CPU as streams, and 0.32 to 0.40 s as arguments.
They took 3.6 to 4.0 s against 2.2 to 2.5 s. The node looks up the size of every piece of a stream, where it only probes plain
arguments, and these reducers also counted their pieces in a Python loop. We did not measure the two apart.

## Measuring it again

```sh
python bench/out_of_core/one_reducer.py
python bench/out_of_core/run.py 2KiB stream --shrink 2 --no-floor
```
