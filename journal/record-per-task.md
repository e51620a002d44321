# A record for each task, not each object

**The problem.** Ray keeps 5 to 7 KB in the driver for each object, and does several locked operations for each when a
task is submitted and when it ends. At 4 million objects that is 21 GiB and nearly all of its 200 s. No constant factor
rescues that: at 100 bytes and a microsecond an object we would still spend 400 MB and 4 s in the one serial process.

**The options.**

| | Owner's entries for the main job | Why not |
|---|---|---|
| An entry for each object, made compact | 4,000,000 | As above |
| Recognise a shuffle and plan it whole, as Spark and Dask do | 1 | The user must write it that way, and ragged or adaptive jobs get nothing |
| **A record for each task** | 4,000 | Chosen |

A task's returns become ready together anyway, so one record loses nothing that a user can see, provided each object
can still be got, waited on and freed alone. Three things follow from it.

- **Spans.** A list of refs crosses every boundary as runs of neighbouring indices. Waiting on all 4 million is 2,000
  entries. Counts are kept as runs too (`tally.rs`), so 2,000 refs made and dropped in order are one entry.
- **Tables.** Each reducer still names 2,000 records, which is 4 million edges. But all reducers name the *same* records,
  and differ only in the index that they pick. Tasks with the same list share a table, which is waited for, pinned,
  encoded and sent to a node once. What remains for each edge in the driver is reading the ref and hashing its id.
- **Runs of puts.** Small puts that follow each other share a record, so the form of the job in which maps `put` their
  pieces has thousands of records as well, not millions.

**What it costs.** A task pins whole records, so a piece that nobody wants is not freed until no task is using its
siblings. So does a task that is given a long list of refs. Freeing part of a record means compacting its copies. And if one stripe of a record is lost beyond recovery,
all of the record is reported lost.

**Measured** on the first working version: the driver peaks at 243 MiB on the main job, of which 160 MiB is Python's
own refs and lists.
