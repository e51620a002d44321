# Join, group and sort by the real sizes of pieces

Figures are for `bench/pipelines.py`. Unless a table says otherwise, they are CPU seconds of all processes, from a `quick` build on seven
cores of a busy machine, one or two runs each. Runs differed by up to a fifth. [The performance page](../docs/performance.md#pipelines) has those of a quiet one.

## The problem

A review wrote a nightly join, group-by and sort with `treadle.tables`. It was the fastest of the distributed engines, but took 29 lines where
others took four: the sampling, the hot key, the range bounds and the writer were all done by hand. Dask ran out of memory on the hot key.

## What runs when

| Option | Why not |
|---|---|
| Store every operation's result | A join's rows would be stored twice and read back, only to be combined into a few. |
| Run nothing until a write, as Spark does | A second use would repeat whole shuffles and the user's functions, which need not give the same rows. Errors would come from the last line. |
| **Run each shuffle's maps at once, and leave its last step to the next operation's tasks** | Chosen. A user's function always runs at once, and once. |

Only the last was built. It has no optimiser: a part is a tree of steps over stored inputs. Its price is that a variable keeps its shuffle's pieces.

## How the sizes are learnt

A map returns one more result, with the rows and bytes of each piece. The owner knows only the mean of a task's results, and that is of packed
bytes. Strings are measured by their offsets, since a hot key's rows may be the wide ones. Estimates choose only the first number of
partitions. Small neighbours then share a task, and a partition that is too large is cut again with another seed, until a cut fails to shrink it.

## The join

A partition, a broadcast, a hot key and a key that is hot on both sides are all one thing: a grid of slices, each cell of which is pyarrow's
join with the user's own arguments. Changing the kind of join in a cell, from outer to inner, would change its columns. So a cell drops
the unmatched rows beforehand, and a further task emits those that no cell has matched.

Bytes do not show a key with 20,000 rows on each side, which makes 12 GB of 640 KB.

| Option | What is wrong with it |
|---|---|
| Each piece reports its commonest key's count | Their sum is at least the number of maps, even for unique keys. |
| A sketch of each partition | Its error is the product of the sides' norms, so one hot key of one side drowns it. |
| Samples of rows | They miss a hundredfold fan-out of every key. |
| **Count the smaller side's repeats, and weigh the larger side's rows only if those could burst** | Chosen. It is exact, and costs 0.4 s of 45. |

The first three were refused by reasoning. Keys of 64 bits are hashed by their bits here. [By their nearest float](partitioned-tables.md#which-keys-meet),
a thousand neighbouring ids would seem to be one hot key.

## The group-by

Maps combine only where the merged result is exactly pyarrow's. Any other aggregation sends whole groups, in order, through pyarrow itself.
Streaming those through Acero would bound their memory, but it reads ahead on threads of its own, and was not built. `count_distinct` is a
shuffle of distinct pairs and then a count, so no group need fit in a task.

## Each gain by itself

| Change | Step | Before | After |
|---|---|---|---|
| A join's whole partitions are grouped where they are, and tasks have 6 MB and not 32 | pyarrow's group-by | 14.8 | 6.7 |
| The smaller tasks alone | pyarrow's join | 9.6 | 7.0 |
| | Scattering rows | 3.4 | 2.2 |
| NumPy sorts and searches 64-bit ranks of the first key, and pyarrow only their ties | Ordering 100-byte records | 25.2 | 3.2 |
| No Parquet dictionary for a column whose sample hardly repeats | The nightly job's writer | 3.7 | 1.9 |
| Staged files wait in the stores, and are not set aside by the driver | The sort's driver | 17.2 | 8.1, most of it the check |
| [Strings are coded](packed-tables.md#strings), and every piece is packed | The nightly job's nodes | 12.1 | 7.3 |
| | Its disk, in GB, with 1.75 GiB of stores | 2.0 | 0.12 |

The whole nightly job went from 61 CPU seconds to 41 to 47, beside 23 to 26 for DuckDB. The sort went from 95 to 48 to 61, though its stores grew
from 2 GiB to 10 at the same time. DuckDB took 29 to 32. Aiming at pieces of 8, 32 and 128 KiB gave 41 to 43, 42 to 49 and 45.

## Against the limits

These are from a release build on eight cores of a quiet machine, with the first version (a7367765) and this one in turn, six runs each. The nightly job
went from 7.5 s (6.5 to 9.0) to 4.4 (3.5 to 5.3), and the sort from 10.4 (9.5 to 19.3) to 7.6 (6.8 to 8.7). The machine drifted: the other engines ran in only one
round each, and DuckDB's was that of our two best runs.

| | Limit | Found |
|---|---|---|
| The nightly job, times as fast as the best other distributed engine, Daft | 2.5 | 3.1, and 2.5 for our worst run against its best |
| Over DuckDB's time | 1.2 | 1.24 (1.0 to 1.5): **missed** narrowly. It is 1.5 if DuckDB may leave its files out of order. |
| The sort, times as fast as the best other, Spark | 3 | 1.8: **missed** |
| A key of ten times a node's memory, over even keys | 1.5 | 0.97, in one run of each |
| The peak of disk over Spark's, with nearly everything spilled | 1.5 | 1.2 for the nightly job, and 3.5 for the sort: **missed** |
| `bench/tables.py` over its floor on 32 nodes: Arrow; Polars | 2.4; 2.6 | 3.2; 3.5, against 3.2; 3.6 before: **missed**. Nothing was done for pieces of 40 rows. |

## What is left

- pyarrow's join and group-by alone take 14 s, and reading and writing Parquet 5. That is most of DuckDB's whole time, before any row has moved.
  Beating it needs kernels of our own, which would be a query engine.
- The sort's profile is flat: copies, page faults and TLS. Its 3 GB are stored twice as pieces and twice as staged files. One copy of the files would
  save a quarter of that, but a lost node would then make a commit wait for reruns, and perhaps fail halfway. It was not built.
- Two copies of bytes that do not compress are twice Spark's disk at the least.

## Wrong guesses

- We took pyarrow on an empty table to be a safe way to check arguments. Its sort lets any type pass, and its `distinct` of a dictionary aborts.
  A table of nulls is no better for a group-by, where the mean of decimals divides by zero.
- We took a semi join to be linear. With `large_string`, which pandas and Polars give, pyarrow took 3 GB and 9 s for 20,000 equal keys on each side.
  The other side's keys are now made distinct first.
- `concat_tables` of tables with no columns has no rows, so a bare `count_all` gave 0.
- A black-box test found [more](bugs/partitions-misread-files-and-split-a-group.md).

## Measuring it again

```sh
python bench/pipelines.py make nightly /tmp/data && python bench/pipelines.py tables nightly /tmp/data
TABLE_EXAMPLES=2000 pytest tests/shuffles/test_partitions_against_pyarrow.py
```
