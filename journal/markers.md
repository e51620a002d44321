# A commit has a marker, and nothing is repaired

## The problem

A commit of many files cannot be atomic in a folder or a bucket. b26e5de2 tried to repair one that was cut short. An *intent*
named its files, a failed write undid them, and a rerun removed those whose bytes it had written again. Each step guessed
whether a writer was dead, and whose a file was. After six rounds of fixes the known issues still had eight lines on it, and
in two of them Treadle deleted a good file. A woken writer left 119 of 60 rows. In an object store nothing was repaired.

## The rule

A write that returns has added each row once. One that does not leaves a marker, which stops later appends with an error that
lists its files. Treadle removes no file of an output except for an overwrite. So a wrong guess about a death costs an error.

## The options

Only the first and the last were built. The others were refused by reasoning, and have no figures.

| Option | Why not |
|---|---|
| Repair, as in b26e5de2 | See above. |
| Leave the files, as Ray does | A rerun on Ray gave 14 of 12 rows, in silence. |
| A log of the files that count | That is Delta Lake or Iceberg, and readers of a plain folder ignore it. |
| On S3, an open upload as the marker | A user can neither see nor delete it, and MinIO cannot find it. |
| Renew the marker by writing it again | A late request would bring back one that an overwrite had removed. So the pulse is a second file. |
| Markers in a subfolder, which is cheap to list | Users would have to share it, and pyarrow leaves an object for it on S3. |
| **An ordinary file, made when the commit begins** | Chosen. |

- **The name** starts with `_started`, since Daft skips only that. pyarrow, Dask and Ray Data skip every `_`.
- **An overwrite voids the other markers first, and removes them last.** If it is killed in between, all of them remain. It makes its own
  marker before it looks, so two overwrites cannot both miss each other.
- **A marker stops nothing once its files are gone, or if the write replaces them all by name.** Otherwise Dask's plain rerun
  after a bug in one partition would fail.
- **Under a checkpoint, files are placed first and sealed afterwards.** Until the seals begin, deleting the files loses nothing. From
  then on the marker says so, and the error gives other advice. Listing a sealed file for deletion would lose its rows for good.
- **A library that writes by itself,** as Ray Data does to GCS, does not tell its names. Its error lists the files that are newer than the marker.

## What the first version got wrong

| It | What happened | Now |
|---|---|---|
| Let a silent write finish after an error had listed its files | They were deleted as advised, and the write returned with 10 of 20 rows. | The append voids it before it lists them. |
| Let Dask's append replace what was left | Dask numbers from the count of files. So a gap stayed, and the next append replaced 10 good rows. | An append's names replace nothing. |
| Let an overwrite ignore a checkpoint | Daft's rerun skipped the sealed rows and removed their files, leaving 100 of 400. So did b26e5de2. | An overwrite seals only at its end, and [is refused if it would remove sealed rows](bugs/daft-overwrite-removed-its-checkpoints-rows.md). |
| Listed files of the marker's own second | In 3 of 5 runs on a mock of S3, those included files of the write before. | The write waits for the store's next tick. Noting the earlier names would list the whole table at each append. |
| Asked pyarrow for the times of s3fs | It gives none, so the marker stopped nothing. | s3fs is asked. A store without times stops every append. |
| Took a file's former size as the query began | The advice would have cut off what others had appended since. | It is taken as the commit begins. |

## Writes that have no fence

A held request of Ray Data's reached MinIO after the rerun had succeeded, and the rows became `[0, 0, 1]`. 6351fa91 has that design.
Data's files are now staged as uploads on S3, and under its checkpoints too. pyarrow gives no access to an upload, so s3fs is made with its settings.
On MinIO, at a load of several hundred, 100 Parquet files took 4.9 to 6.5 s before and 5.3 to 6.4 s now, and four took 1.7 s against 2.2.
A job's first write takes 1.5 to 3.5 s more, while its processes import s3fs.

A program's own sink may use its path in any way, and a plain request to another store cannot be taken back. So such a write's marker stops
every later write, an overwrite too, whether or not a file is there. Only a person can say that its job is gone.

| Option | Why not |
|---|---|
| Keep those files in the stores, and have the driver write them | The whole output would have to fit twice and pass through one process, whose own last request can be as late. |
| Let the marker lapse after some time | A task behind a partition writes for as long as that lasts. |
| Let an overwrite through | The late file has a name of its own, so it doubles an overwrite's rows as well. |
| For Daft's own stores, such as `oss://`, put the marker through its engine | That can neither read nor delete a file. Such a write is refused. `hf://` is reached through fsspec. |
| Reach those stores through fsspec's drivers | Their settings are not Daft's, so the marker could go to another server than the rows. |

The first staged version let Data delete its checkpoint as the last task ended. A commit that failed after that doubled a row in the rerun. The
checkpoint now goes after the marker. Its test also showed that Data's recovery failed in any worker that had yet to import Data.

Data's own recovery lost rows in two ways. An overwrite's rerun removed the files and skipped their rows, which left 320 of 400 after a killed driver.
It now starts afresh, [whether or not a marker is left](bugs/overwrite-skipped-a-kept-checkpoints-rows.md). And a pending copy of a committed note had that note's files deleted, so such a copy is dropped first.

## Uploads on three kinds of server

On MinIO a killed job's delayed request replaced a later job's file, and a good write of 20 files left 20 uploads. Both came from
listing uploads by a folder. The three kinds of server have no listing in common:

| The prefix is | AWS | Its directory buckets | MinIO |
|---|---|---|---|
| A folder | Yes | Yes | Lists nothing |
| A whole key | Yes | Refused | Yes |

| Option | Why not |
|---|---|
| Note the ids of uploads in objects, and list none | Readers would see the notes for the whole query, and Dask's and Zarr's overwrites delete them. |
| Complete an upload only if the object's ETag is unchanged | A rerun that writes the earlier bytes again lets the late request in. |
| **Use the listing that shows the write's own upload** | Chosen. Neither is trusted until it has, and a server with neither is refused. |

A marker also has its uploads' ids, so an overwrite aborts those of other keys without a listing. MinIO is tested for real. Directory
buckets are tested only on a mock that follows AWS's reference.

## A file in a permit

`rename` needs a source with a name on the same mount, and `link` cannot replace. So a file that replaces another has a second
name for a moment, and on NFS, which has no unnamed files, for its whole copy. Removing the old file and then linking the new one
would avoid that. But a late repeat could remove the file and lose its permit before the link, which loses confirmed data. Any other
folder may be inside some table too. So the name cannot be avoided, and it is now one that readers of a folder skip or refuse. A
pattern that asks for every file at any depth, hidden or not, gets it, as it would the half-written file of any killed program.

## What it costs

Dask's `to_parquet` of 2,000 rows on four CPUs, alternately with the marker switched off and on. The machine's load was 160, so the
times are rough. They are the medians of five runs in a folder, and the requests are to a mock of S3.

| Files | Without a marker | With one |
|---|---|---|
| 1 | 0.05 s, 12 requests | 0.06 s, 25 requests |
| 200 | 1.6 s (at most 2.6), 1,206 requests | 1.9 s (at most 2.4), 1,648 requests |

Dask commits as its tasks end, so it extends the marker for each group of them. The other libraries enter all their files at once.

- Each append lists its folder once or twice. On S3 that is a request for each 1,000 entries at the folder's top.
- After a kill, the next append waits for 20 s to be sure that the marker is still. After an error it does not wait.
- A rerun that used to repair a killed commit now raises.
