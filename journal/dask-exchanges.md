# Dask's shuffles and rechunks use the table exchange, and siblings are pickled once

## The problem

[The first scheduler](dask.md) made a ref in the driver, and a Python object in two workers, for each piece. It pickled
each task whole, with the same empty frames and readers as its thousand siblings. For TPC-H's Q3 at 1,000 partitions the
driver used 14 to 16 CPU-seconds, which no number of workers can shorten. An array's `rechunk` ran as Dask builds it: a
task for each piece, which is given the whole old chunk, and two passes over the data. It took twice as long as on
`dask.distributed`.

Every figure here is from four cores of a machine whose load was 70 to 140. Old and new ran in turn. Trust the ratios
only roughly, and the seconds not at all.

## Pieces of frames

| Option | Outcome |
|---|---|
| Give the frame to `tables.by_row`, and take it from `merged` | Not built. That conversion declines objects and a `MultiIndex`, repeats labels and categories in every piece, and does not unite unknown categories. |
| Keep Dask's own conversion, and take `merged` | Not built. Partitions may differ in dtype, and `merged` would raise. |
| Keep the conversion, cut with `by_row`, and take the runs that could be merged | Chosen. Pieces that are frames or arrays come the same way. |

The driver keeps one lazy list for each split. Only unknown categories, or a choice of partitions, still make a slice
for each piece, and only in the split.

## What siblings share

A stage becomes a flat list of calls, with its constants apart. Fused subgraphs are flattened too, so no worker runs
`dask.order`. The constants that all tasks of one kind have had so far are pickled once, as the start of a pickle. Each
task's own part continues from that pickle's memo.

| Alternative, none of them built | Why not |
|---|---|
| Pickle the shared and the own constants apart | A sentinel in a function's globals would no longer be the one among its arguments. |
| `put` the shared part | A `put` can be lost, and the task could then not run again. A large one stays in the driver's memory. |
| Keep the unpickled constants in each worker | One task's change would reach the next. Unpickling is only 4% of all samples. |

Wrong guess: that the shared objects are the tasks' arguments. Dask makes Parquet's reader anew for each task, and
pickling was still 35% of the driver's time. Looking three levels into Dask's objects, dicts and partials cut a read's
own pickle from 2,501 bytes to 705.

## Rechunk

New chunks that are made from the same old ones share an exchange. One exchange for all would have made a slice compute
every chunk, and a shift of borders wait for the whole array. Finding Dask's own pieces in the finished graph would have
cost a node for each. The limit of 4 KiB for a piece, under which Dask's several steps are kept, is an estimate.

| Seconds, one run each unless listed | Before | After |
|---|---|---|
| Zarr store of 1.5 GB, first run and later ones (`dask.distributed`: 16.9, 9.8, 11.4) | 24.8, 18.0, earlier that day | 15.9, 6.6, 7.2 |
| 100 rows of chunks to 100 columns, 512 MB | 9.7 | 0.84 |
| 400 to 400, 128 MB | 9.9 | 1.1 |
| Squares of 500 to 470 | 2.9 | 1.1 |
| Squares of 2,000 to 400 | 2.4 | 1.3 |
| Squares of 250 to 1,100 | 1.7 | 1.7 |

Zstandard is now 60% of the Zarr job's samples, imports included. The first version sent even unchanged chunks through
an exchange, and cutting only the last of 129 chunks took 1.0 s instead of 0.2. Such chunks are now aliases.

## A task's fixed cost

| Change | What it gains alone |
|---|---|
| Columns selected by position | User CPU for three queries at 200 partitions: 42.9 and 46.7 s to 42.0 and 41.2 |
| Workers forked with pandas imported | The same: 42.0 and 41.2 s to 39.0 and 41.1, which is within the noise |
| No garbage collection while the graph is built | The driver's collections in Q3 at 1,000 partitions: 0.8 to 0.3 s |

## Later: no concatenation, and no new labels

**The concatenation is back,** since leaving it out [changed values](bugs/dask-shuffle-cast-unlike-partitions-differently.md). The figures
here for shuffles into fewer partitions are those of c92ef50e, and no longer hold.

These ran in turn with 9677b56d, in release builds, on four cores of a machine at a load of 100 to 160.

Half of the repartition's samples were the kernel supplying and freeing pages. To shuffle 1,000 partitions into 200, Dask first
concatenates them five at a time, so every row was stored once more, and each split was too large for the heap that a worker keeps.
Our earlier runs had shuffled 100 into 200, and so never saw it. The splits now read the partitions from before that concatenation. It
stays if pieces will be frames, which are dear, or if categories are unknown, since it decides which unused ones arrive. Fusing five
reads with their concatenation was not built: it would keep the large splits, and leave a fifth as many tasks to spread.

Choosing each row's partition took 11% of TPC-H's samples, and selecting columns 5%, mostly in pandas' labels. `_dask/columns.py` calls
pandas' own hash on the arrays, and keeps the labels' strings. Those shares are now 2% and 3%.

| Change | Measured by | Before | After |
|---|---|---|---|
| No concatenation (with the next, which is under 3% of this job) | CPU seconds for three shuffles of 12 million rows, 100 partitions into 20, with the start | 48.6 | 25.0 |
| The same two changes | CPU seconds to shuffle 1,000 partitions of 200 rows into 100 | 8.5, 8.6 | 6.9, 7.2 |
| **Their cost:** ten times as many splits of tiny partial sums | The same for `groupby().sum(split_out=100)` | 7.2, 9.7 | 8.5, 10.3 |
| Columns by position | CPU seconds for Q3 at 1,000 partitions, with the start | 52.5 | 46.5 |
| Putting off older garbage collections while a graph runs (dropped) | The driver's collections in that query, of its 4 CPU seconds | 0.41 | 0.11 |

The last was lost in the noise of the driver's whole time, and would have kept a program's garbage for longer.

The repartition's own reading, converting and summing are now half of its samples, so its roofline is twice as fast. With
[packed pieces](table-shapes.md) it took 22.0 and 21.2 CPU seconds, and Daft's Flight shuffle 43.8 and 45.0.

In TPC-H at 1,000
partitions, Dask's own reader and pandas' joins and groups are 35% of all samples, our splits and gathers 9%, and unpickling 5%. The driver
is 8%. So beyond about twelve cores the driver bounds that query: of its 3.5 s, Dask's optimiser and graph take 0.8, the plan 0.3, and
5,000 submissions 2.3, in which no function has over a tenth. Only submitting a layer without making its nodes would change that.

## Results of the first design

TPC-H is at scale 1. The exchange, the flat calls and the shared pickles were not timed apart.

| | Before | After | Other engine |
|---|---|---|---|
| Q3, 200 partitions | 11.6, 8.2 | 4.8, 4.8 | `dask.distributed`: 22.7 |
| Q3, 1,000 partitions | 34.3, 41.2 | 23.7, 25.0 | |
| Its driver's CPU-seconds, and peak MiB | 13.7, 16.3; 408 | 5.5, 6.1; 252 | |
| Repartition of 12 million rows, median of each cluster | 5.2, 8.4, 6.7 | 3.8, 6.6, 5.7 | Daft's Flight shuffle: 9.1 |

1,000 partitions still take five times as long as 200 here. We had blamed the million pieces, but the extension is a
tenth of the samples. Most are pandas' fixed cost for each call, of which there are five times as many. Only running
several partitions as one frame would remove that, and a program can see its partitions.

The repartition took 3.8 s, next to 2.7 for `treadle.tables` alone and 1.4 for no shuffle at all.

## Measuring it again

```sh
python bench/tpch.py treadle FOLDER --queries 3 --nodes 2
python bench/repartition.py dask FOLDER
python bench/writes.py zarr treadle
```
