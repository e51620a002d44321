# Keep a record for each task, not each object

## The problem

Ray keeps 5 to 7 KB in the driver for each object, and does several locked operations for each object when a task is
submitted and when it ends. For the [main job](main-job.md)'s 4 million objects that is 21 GiB, and nearly all of Ray's
200 s. No constant factor is enough: at 100 bytes and a microsecond for each object, we would still spend 400 MB and 4 s
in the driver, which is the job's one serial process.

## The options

Only the last option was built (a431630), so it has no measured rival but Ray.

| | Owner's entries for the main job | Why not |
|---|---|---|
| An entry for each object, made compact | 4,000,000 | It would still cost 400 MB and 4 s. |
| Recognise a shuffle and plan it whole, as Spark and Dask do | 1 | The user must write it that way, and ragged or adaptive jobs get nothing |
| **A record for each task** | 4,000 | Chosen |

## The choice

A task's results become ready together anyway. So one record for them all loses nothing that a user can see, provided
that each object can still be got, waited for and freed alone. Three things follow.

- **Lists of refs are run-length encoded.** A list crosses every boundary as *spans* of neighbouring indices, so waiting
  for all 4 million refs takes 2,000 entries. Reference counts are kept as runs too, so 2,000 refs that are made and
  dropped in order take one entry.
- **Tasks share their input lists.** Each reducer still names 2,000 records, which makes 4 million edges. But all
  reducers name the same records, and differ only in the index that they take from each. So they share one list, which
  is waited for, pinned, encoded and sent to a node once. For each edge, the driver only reads the ref and hashes its
  id.
- **Consecutive small puts share a record.** So the form of the job in which maps `put` their pieces also has thousands
  of records, and not millions.

On the first working version, the driver peaked at 243 MiB on the main job. Of that, 160 MiB was Python's own refs and
lists.

The design has costs. A task pins whole records, so a piece that nobody wants is not freed while any task is using
another piece of the same record. The same goes for a task that is [given a long list of refs](pinning-long-lists.md).
Freeing part of a record means compacting its replicas.

## Wrong guesses

We accepted that if one stripe of a record was lost beyond recovery, the whole record would be reported lost. That lost
intact data. Since 96a1e7f only that stripe is lost: see [one-deadline.md](one-deadline.md).

## Measuring it again

```sh
python bench/main_job.py embedded    # reports the driver's peak memory
```
