# Cross into a table's library once for many pieces

## The problem

With Arrow pieces of 2 KiB, a worker spent 30 µs on each piece, of which the job's own Python was 9. The rest was calls into
pyarrow to export each result and import each input, and freeing what those made. For Polars it was 40 against 12, and for
pandas [214 against 87](bugs/pandas-shuffle-had-nearly-doubled.md).

### The roofline, derived afterwards from recorded figures

The bound is the job's own Python, since copying a piece of 2 KiB twice takes only 0.4 µs at [0.11 CPU seconds a GiB](warm-store.md).
Without the slicing of inputs, a worker takes 2.7 times that bound for Arrow (23.2 against 8.6 µs), and 2.8 times for Polars (33.4
against 12). It had taken 3.5 and 3.3 times.

## The choice

The slicing of inputs [was later removed](bugs/small-tables-arrived-as-slices.md), since a program could see it.

- **Results.** The library joins up to 128 small tables. That one is exported, and cut by rows. The bytes are those of each table
  encoded alone, so a piece is still checked, moved and recomputed by itself.
- **Inputs.** Consecutive pieces with one schema and equal dictionaries are [unpacked](packed-tables.md) into one batch of at most
  256 KiB, which is imported once and sliced. Fewer than eight are imported alone, so an ordinary call never gets a slice.
  Eight may take up to 1 MiB. With TPC-H's pieces of 84 KB, that cut a worker's medians on four cores from 444, 449, 463 and 483 µs
  to 391, 430, 438 and 461. The job's own Python is 300 of those, and ce3a812a took 465 to 503.
- **pandas.** Consecutive frames with one schema are taken apart, and assembled, by one comprehension for each part. Each keeps its
  own NumPy memory. Only its Arrow columns are slices.

Commit 6baf4671, on the branch `tables-switches`, has a switch for each change. These are a worker's µs for each piece, map and
reduce together, with 2,000 pieces in a task. Each is the median of 15 rounds with the range, and the variants of a column took turns
on one core of a busy machine. "Before" is ce3a812a, built without link-time optimisation, which the others had.

| | Arrow | Polars | pandas |
|---|---|---|---|
| The job's own Python | 8.6 | 12 | 85 |
| Before | 30.4 (23.7 to 40.9) | 39.9 (34.6 to 53.3) | 214 (159 to 285) |
| **Everything** | **15.6** (13.4 to 21.3) | **23.1** (19.4 to 28.0) | **103** (82 to 144) |
| Without joining results | 17.4 (14.9 to 25.7) | 25.8 (22.6 to 38.0) | |
| Without slicing inputs | 23.2 (18.5 to 28.8) | 33.4 (29.1 to 47.8) | |
| Without [the allocator](workers-allocator.md) | 18.1 (15.6 to 24.7) | | |

Other kinds of table gained less. These are µs to encode and to decode a piece of three or four columns, before and after, each the
least of five runs.

| | Arrow | Polars | pandas |
|---|---|---|---|
| Slices | 4+4, 2+1 | 7+8, 6+2 | 25+33, 7+7 |
| Each built afresh | 4+3, 1+1 | 5+5, 4+2 | 22+27, 19+6 |
| From a generator | 4+5, 4+2 | 7+9, 5+2 | 26+37, 22+9 |
| With a list column | 6+7, 3+5 | | 39+50, 20+17 |
| With ten categories | 6+6, 3+2 | 11+12, **13+17** | 91+91, 13+21 |
| 203 columns | 87+167, 75+66 | 146+193, 91+57 | 46+44, 17+14 |
| 12,000 rows | 102+66, 83+73 | 299+94, 136+100 | 142+119, 79+91 |
| Inside a list, so pickled | 22+10, 27+11 | 29+13, 26+11 | 108+48, 101+37 |

Whole jobs took these seconds on four cores of that machine, three runs in order. The first Arrow run and the first run of each
`repartition.py` were a new cluster's first job. These were taken as the last changes came in, and the floors moved with the load.

| | Before | After | Floor |
|---|---|---|---|
| `bench/tables.py` on four nodes, Arrow, 720 squared | 8.0, 7.8, 8.7 | 5.4, 4.8, 4.3; later 5.5, 5.7, 7.1 | 1.5 to 2.3 |
| Polars | 9.8, 10.1, 10.2 | 6.3, 6.4, 6.3; later 7.2, 6.6, 5.7 | 1.9 to 3.1 |
| pandas, 360 squared | 8.7, 9.7, 10.9 | 5.7, 5.9, 6.6 | 3.2 to 4.8 |
| `bench/repartition.py tasks`, 300 files, 200 partitions | 8.6, 6.9, 7.1 | 7.3, 5.3, 5.8 | 3.0 to 4.2 |
| 2,000 partitions | 18.1, 19.1, 17.1 | 11.3, 12.7, 12.2 | 3.9 |

What is left for Arrow is mostly cache misses on the six C++ objects of each column of each slice, which the program's own
interface calls for. Treadle's code is a tenth of the worker's time.

## What failed, or was not built

| | Result |
|---|---|
| Freeing each group of results while it is in the cache | 15.6 against 15.9 for Arrow, and 23.1 against 22.6 for Polars. Dropped. |
| Pausing Python's collector for each run of frames | The collector took 20% of the worker with the pause, and 18% without. Dropped. |
| Groups of 32 or 64 | 21.4 and 20.5, against 19.8 for 128 on that core. |
| Slicing pyarrow's list columns | Not done. `array.values` of a slice has its neighbours' items, and programs read embeddings that way. |
| Joining tables that have dictionaries | Not done. The library would unify them. |
| Sending a dictionary once | Not built. Each reducer needs each map's whole dictionary for an exact value, so it would have to be another object, fetched while a piece is decoded and recomputed with it. It is parsed and held once for each group. |

## Wrong guesses

- That `polars.concat` checks types. It takes `Null` for any type, and a decimal of any precision and scale for any other. So each
  frame's types are compared first: by `dtype_strings` (0.35 µs), and by `dtypes` (1.3 µs) only if there is a struct.
- That `polars.concat` costs 1.3 µs for each piece, as it does on one core. It and `rechunk` hand their work to Polars' threads. On four
  busy cores that made 3.5 context switches for each group, and a mean of 14.5 µs on the clock for each piece. Stacking the frames and
  rechunking each column makes none, and takes 1.7 µs. The tables above were measured before this and the last change.
- That the frames of a run could use their immutable labels as the identity of their indexes. `concat` hashes it. Every test
  of equality passed, and only the benchmark failed.

## Measuring it again

```sh
python bench/table_job.py
TABLE_EXAMPLES=2000 pytest tests/serialization/test_table_groups.py
```
