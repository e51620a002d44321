# Ray Data, checked by a tester

This began at the commit that had just gained Tune and Train. It used a `quick` build on a busy machine, and Ray 2.61.0.

## What broke

| Finding | Outcome |
|---|---|
| `/metrics` showed the names of datasets and functions by default. | [Fixed](../bugs/libraries-published-names-without-being-asked.md). |
| A retry doubled rows under `HASH_SHUFFLE`, and in a `join` under a sorting strategy. | [Fixed](../bugs/a-retried-hash-shuffle-doubled-rows.md). |
| Reading a parent folder counted a killed write's staged files. | [Fixed](../bugs/ray-data-read-staged-files.md). |
| Retries diverged in `uuid()`, `random()` and the disk shuffle. | [Fixed](../bugs/ray-datas-own-operators-diverged.md). |
| A program's own column of `uuid4` diverged in one of two kills, when each task gave many blocks. | A known issue. The same page has the options. |
| On a mock of S3, a write was partitioned by a column of the current time, and one task died after it had written. 1,000 rows became 1,250. | [Fixed later](../bugs/ray-data-doubled-rows-on-s3.md). In a folder it is right. Staging on S3 would copy every file, since Data writes through pyarrow, which completes its own uploads. |

## What held

- One of three nodes was killed at 35% and at 70% of each of these, and every row was right: `random_shuffle` and `random_sample`
  with no seed, a shuffling `repartition`, `streaming_split`, `materialize`, `union`, `zip`, `limit`, both sorting strategies and the
  disk shuffle. So were a shuffle, a sort and a `groupby` over a column of `uuid4`, and its writes as CSV, JSON and Parquet, with
  random partitions and `mode="overwrite"`. Eight kills among nondeterministic blocks of 32 MB, one for each task, did no harm.
- Pauses of 8 s and of 18 s gave right rows in seven of those kinds. With `uuid4` and many blocks, the long pause ended in
  `ObjectFetchTimedOutError`, presumably because the retry diverged while the first run was not yet proved dead.
- CI's four cases passed in 12 runs of 12 before the change below, and in 6 of 6 after it.
- Writes to the mock of S3 with repeatable partitions had each row once after a retry.
- Less than 1 MB stayed stored after each of those datasets. Six rounds of abandoned iterators, actor pools and splits kept up to
  75 MB, which did not grow, and no more actors or threads.
- A small program for each of Modin and Daft gave the answers of 0.1.0 with no Ray, with 2.59.2, and with 2.61.0 without its extras.
  They did so too with the wheel only on the driver, or only on the nodes. Daft's took 1.4 s on 0.1.0, 2.5 s with no Ray, and 4.4 s
  with the wheel, whose `ray.data` it now imports. Each is one run.

## The changed tests

| Change | Verdict |
|---|---|
| "`/metrics` has no names" excepted Ray Data. | Weaker, and restored. |
| `util.metrics` is no longer refused. | Rightly removed. |
| A missing `ray.data.extensions` names `ray.data`, and the mock of Daft's silent worker gives a ref. | As strict. |
| Daft's fault cases no longer start its scheduler first. | Stricter. |

The fault cases of Tune and Train chose their victim beforehand, though nothing made the work reach it. They were not seen to fail.
The victim is now the first node, other than the driver's, that the work does reach.
