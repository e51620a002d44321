# Workers stage the libraries' output, and tasks commit it

## The problem

Two bugs ([Dask](bugs/dask-writers-damaged-by-a-late-attempt.md), [Modin and Daft](bugs/modin-and-daft-wrote-rows-twice.md))
had been cured by giving the work to the driver, the one process that does a step exactly once. A review then timed the
writes that end a nightly job. Dask's `to_parquet` of 384 small files to a mock of S3 took 79 s against 7 on
`dask.distributed`, with 3,469 requests against 804 and every CPU idle. Daft's and xarray's writes took three times as long
as on their own runtimes, and Daft made one file where Ray makes 16.

### The roofline, derived afterwards from recorded figures

384 files need at least 384 requests. A multipart upload takes three, so this design's bound is 1,152, and it makes 1,226. No bound on
the time was recorded, such as the mock's own rate, so the yardstick is each library's own runtime.

## The options

Only the last was built. The others were refused by reasoning, and have no timings.

| Option | Why not |
|---|---|
| Write directly, now that a task is repeated only when its attempt is dead or given up on | Behind a partition the old attempt runs on. A killed attempt of Daft leaves a broken file under a name of its own. So none of the staging became needless. |
| Commit from threads of the driver | The bytes of Zarr, Daft and Modin would still pass through one process. |
| Return a small file in the task's result, and commit it with one PUT | One request for each file, but a late repeat of that PUT would replace a newer file, or bring back a deleted one. |
| On S3, PUT under a hidden name, then copy and delete | Two requests for each file and not three, but the server writes every byte twice, and a versioned bucket keeps the hidden copy. Other object stores get this. |
| Stage Daft's files beside the output, or in a hidden folder that Daft is given by name | A late attempt creates the folder again, and Daft's `**` lists hidden folders. |
| Store Daft's partitions, and write each from a task of ours | The whole result would go through the store, twice, where Ray streams from the scan to the file. |
| **Make the commit safe to repeat, and let ordinary tasks do it** | Chosen. |

The rule is that a commit uses up what was staged. A rename takes its source away, and an upload can be completed only
once, so a second commit does nothing however late it is. It still has to report success if the first one worked. On a file
system it sees that the source is gone, the target is there and the hidden folder is still open. On S3 it finds its own token in
the object's metadata, since an ETag cannot be predicted under every kind of encryption. An append, a write through a link
and a deletion use nothing up, so they stay with the driver.

- **Zarr** encodes a block into an empty array in memory, whose files are staged. That is right only for a block that covers
  whole chunks or shards. Any other stays with the driver, with each block that shares a file with it.
- **Daft** runs its own plan, with a name in each worker's `/tmp` as its folder. That name is a link to the hidden folder, or
  for S3 a real folder. Each task's list of paths is replaced by descriptions of staged files, so Daft itself picks the winners.
- **Modin's** code for a partition runs in the driver on a stand-in, which submits a task.

## The numbers

`bench/writes.py`, with four nodes of two CPUs on four cores of a machine whose load was 40 to 120. Each list is the runs
of one cluster, in seconds, so its first figure includes starting workers. Differences under 20% mean little.

| Write | Before | Now | The library's own runtime |
|---|---|---|---|
| Dask to S3 | not run again | 14.9, 4.6; and 12.9, 6.2, 6.2 | 8.0, 5.1, 4.8; and 9.8, 4.3, 5.6 |
| The same by the review's script, a new cluster each time | 79, in the review | 14.3; 14.2 | 11.0; 12.6 |
| Its requests | 3,469 | 1,226 | 804 |
| Daft to Parquet | 15.9, 15.0, 15.1 | 5.9, 3.6, 3.3; 5.5, 3.5, 3.7; 5.0, 3.6, 3.6 | 10.4, 3.9, 4.5; 6.4, 4.3, 3.5; 6.6, 3.0, 3.1 |
| Its driver's CPU time | 12 | 0.05 | 0.06 |
| xarray's rechunk to Zarr | 31.9 | 24.8, 18.0; 24.5, 19.4 | 14.0, 9.1, 8.6 |
| Its driver's CPU time | 14 | 0.5 | 1.3 |
| The same store copied with no rechunk | not run | 9.9, 4.2, 5.0 | 5.6, 4.8, 5.4 |
| Modin's `to_csv` of 2 million rows, one node | 11.2, 11.6 | 3.5, 3.4 | not run |
| Modin's `to_parquet` of those | 0.61, 0.66 | 0.31, 0.24 | not run |

The rechunk is still twice as slow as on `dask.distributed`, and the write is no longer the reason. With a sum in place of the
write it takes 52 CPU-seconds, against 65 with it.

## What it costs

- A task for each commit. 500 tiny local files took 1.0 to 1.35 s, against 0.8 to 1.0 with the driver's renames.
- Three requests for each file on S3, and two for each task. Eight are in flight at once, which hides their delay.
- Two more permissions on S3, and s3fs for Daft.
- A write aborts another program's incomplete upload of the very same file.

## Wrong guesses

- An attempt first listed its uploads by their ids, so that no other program's could be aborted. Killing nodes on the first request
  of each kind left 4 or 8 empty uploads in three of six writes, because an id is known only after its upload exists. With the
  names listed beforehand, six of six left none.
- Daft's `overwrite` does not delete every old file. Comparing nine writes with Ray's showed that it spares `_SUCCESS`, so Daft's
  own listing now decides.
- Removing Daft's link does not stop a late attempt on the same machine, which makes a folder in its place. That is outside the
  output, and the attempt now removes it.
- Separating a store from the work fused with it, as the driver needs, split 60 tasks into 180 steps. A staged store keeps Dask's fusion.
