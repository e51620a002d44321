# Spilled runs and streamed inputs, tried by someone who wrote neither

The subjects were [merged runs](../merged-runs.md) and [inputs that are held once](../inputs-held-once.md). The first table is
of 8494904a with the inputs' commits merged in, and the rest is of 3944f000 with the two fixes below. Each case ran once or twice, on
real processes and a very busy machine, and every byte was checked. No case lost data, answered wrongly or hung.

## What held

Three nodes with stores of 24 MiB held an actor's 120 x 60 results, which cannot be computed again. They were bytes, arrays,
strings and pickles of 0 bytes to 3 MiB. Tasks, an async actor, `get` in a task and the driver read them by column, ragged,
backwards and at random with repeats, before and after about half were freed.

| Fault | Result |
|---|---|
| None, and a spill folder on tmpfs | Right. Files and memory went back. |
| 250 flipped bits and some truncated runs on one node, and later another node killed | Right. |
| A disk that is full, or fails its reads, and later another node killed | Right. |
| A disk that stalls, or a quarter of whose files hang | Right, in 10 and 30 s where 4 is usual. |
| A node killed or drained among the reduces | Right. |
| Readers cancelled, and their workers killed | Right. Objects go 30 to 40 s after a borrower is killed, as in 0.1.0. |

Lists of about 140 MiB, of eleven kinds of value (tables, frames, pickles with buffers and refs, sizes on either side of 1 MiB), were
read as arguments, twice in one call, by both kinds of actor and by `get`. They were right in memory and spilled, with flipped
bits, and after 120 cancellations while inputs streamed.

In a control group of 768 MiB, a task grew by 450 MiB beside 427 MiB in the store. It ran when the disk worked. With the disk full or
stalled it got `OutOfMemoryError` within 9 s, the kernel killed nothing, and every stored object was right.

## What broke

- [Compaction read 28 times as much as before.](../bugs/compaction-jumped-between-runs.md) Fixed.
- [Scrubbing read three times its promised rate.](../bugs/scrubbing-read-a-run-for-each-batch.md) Fixed.
- **Freeing two results in five makes no room on a full disk,** since a run is emptied only below half. 35 new results then fitted,
  where 0.1.0 took 140. The error is typed and nothing is lost. A lower threshold on a full disk is no sure cure: the repacker
  empties files through memory, in the order of the table, and a full store would fill before any one file was empty. It is a known issue.
- A disk is full sooner by up to a run: with runs of 64 MiB, 193 MiB went on a disk that took 272 in 0.1.0.
- Emptying runs of which two thirds had been freed read 898 MiB to keep 174. The repacker still goes by task, and not by file.

## Not tried

Remote drivers, two jobs at once, and a disk with limited operations.

## The changed tests

The limit on a spilled piece's system calls went from 1.8 to 0.6, which is stricter. The early-spill tests no longer check a
field that was deleted, and check the same counts.
