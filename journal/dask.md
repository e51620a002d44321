# A Dask shuffle uses tasks with many returns

## The problem

Analysts write data frames, not tasks. Dask could use `Executor`, which sends every chunk through the driver. And
without `dask.distributed`, Dask shuffles either through the files of one machine, or with a key in its graph for each
piece: a million keys for 1,000 partitions, unless it moves every row twice. A task with many returns needs neither.

## The options

| Alternative | Why not |
|---|---|
| Recognise a shuffle in the finished graph | The M x R keys have been built by then. |
| Rewrite the expression that `get` is given, and replace nothing in Dask | `to_csv` and `to_delayed` build their graphs before any scheduler is called. |
| Submit a task only when its inputs are ready, as Dask's local schedulers do | The driver would pickle all the reducers after the last map, while the cluster waited. |
| Fuse only chains, and gathers into their readers | Built first, and not kept. See the first wrong guess. |

The first three were rejected by reading Dask's code, and were not built.

## The choice

**A shuffle is M splits, one exchange and R gathers** (5c53ac2). That is an ordinary graph with M + R edges, which any
scheduler can run. Our scheduler makes each split a task with R returns, and transposes the refs in place of running the
exchange. Dask has no way to register a shuffle, so while Treadle is the scheduler, it replaces the method that builds a
shuffle's graph.

**A piece is a slice of an Arrow table**, converted column by column, and only if every column comes back exactly.
Otherwise it is a slice of the frame. [tables.md](tables.md) has what each costs. Dask's own peer-to-peer shuffle
converts every frame, and casts it to the dtypes that it expected. We did not want a shuffle to change a value.

**We fuse tasks ourselves.** Chains are fused, and so are the nodes for the same chunk of equally chunked collections.

**Everything is submitted without waiting for its inputs**, in the order of `dask.order`, since an owner waits for the
inputs of a thousand siblings at once. Only tasks with no inputs are held back, [while earlier chunks are unread](bugs/dask-chunks-pile-up-before-their-readers.md), so that data is not
read long before it is used. A test checks that chunks are freed while the graph runs.

### Results

We ran TPC-H at scale 10, on one quiet machine (32 AMD EPYC cores), with Dask 2026.11, pandas 3.1 and DuckDB 2.0, at
b2efb78. Treadle has four nodes of eight CPUs, and keeps two copies. `dask.distributed` has 32 workers of one thread,
and its peer-to-peer shuffle. Every answer was checked against DuckDB's. Decimals and dates were rewritten as floats and
timestamps, for all three. The table gives seconds for each run in order.

| Partitions | Engine | Q3 | Q5 | Q9 | Q10 | Q12 | Q13 | Q18 | Geometric mean |
|---|---|---|---|---|---|---|---|---|---|
| 200 | Treadle | 2.4 | 3.6 | 5.2 | 2.3 | 1.5 | 1.1 | 1.9 | 2.25 |
| | | 2.2 | 3.4 | 4.5 | 2.0 | 1.1 | 0.9 | 1.6 | 1.94 |
| | | 1.9 | 3.0 | 4.1 | 1.8 | 1.1 | 0.9 | 1.5 | 1.79 |
| | `dask.distributed` | 8.6 | 10.4 | 16.7 | 8.2 | 4.6 | 4.5 | 7.1 | 7.82 |
| | DuckDB | 0.5 | 0.3 | 0.6 | 0.3 | 0.2 | 0.4 | 0.4 | 0.35 |
| 1,000 | Treadle | 10.6 | 14.1 | 17.1 | 10.8 | 5.6 | 5.5 | 10.2 | 9.79 |
| | | 8.6 | 11.7 | 15.0 | 9.7 | 5.2 | 4.3 | 8.3 | 8.33 |
| | Treadle, stores a quarter of the files | 8.5 | 10.8 | 16.1 | 9.5 | 5.2 | 4.5 | 8.7 | 8.37 |
| | `dask.distributed` | 40.9 | 38.2 | 57.4 | 39.9 | 23.0 | 20.2 | 34.0 | 34.4 |
| | DuckDB | 0.6 | 0.6 | 0.8 | 0.5 | 0.3 | 0.5 | 0.7 | 0.55 |

- Treadle's slowest run is 3.5 times as fast as `dask.distributed` at either size. Those of `dask.distributed` are
  single runs, and at 1,000 partitions each query had a fresh cluster. The machine grew about a fifth faster during
  these runs.
- By default Dask reads several files into one partition when it needs few columns, which the table's runs forbid. With
  that allowed (`--merge-files`), 200 files took 1.98, 1.76 and 1.71 s, against 5.54 and 4.68 s: 2.4 times at the worst.
  1,000 files took Treadle 4.15 s.
- The driver's peak was 208 MiB at 200 partitions, and 425 MiB at 1,000.
- The small stores held 1 GB together, and the nodes wrote 21 GiB to disk. The kernel had room to cache all of it, so
  the time says little about a slow disk.
- With a node killed midway, Q3, Q9 and Q13 at 1,000 partitions took 8.8, 15.7 and 4.5 s, against 9.0, 15.1 and 4.6 s
  just before. At 200, with small stores too, Q3, Q5, Q9 and Q10 lost at most 0.1 s. A death on the same machine is
  proved at once, so a silent one costs more. That run stopped at Q12, which ended before its kill: the benchmark had
  timed it on new workers. With that fixed, all seven were right after a kill at 200 partitions, on eight cores of a
  busy machine.

**Dask's own tests** of shuffles, merges, groupbys, arrays, bags and delayed calls were run once with this scheduler in
place of its local ones. They found that `dask.array.assert_eq` could not read a persisted chunk. About 35 of 2,300
still fail. Most need the tasks to share the test's memory, as `store` into a local array does, or need the shuffle on
disk. None is of a data frame, except one that ran out of time.

### What is left

- 1,000 partitions take four times as long as 200. [dask-exchanges.md](dask-exchanges.md) has what was done about it.
- A bag's `groupby` could use the same three nodes.

## Wrong guesses

- We expected Dask to fuse the operations on one partition before calling a scheduler. `compute` does not, and only
  `optimize` and `persist` do. With chains alone, Q12 at 200 partitions was 5,033 tasks, each with a stored column. It
  is now 633. The benchmark calls `optimize`, so that `dask.distributed` has fused tasks too.
- We first dropped each column of refs as its reducer was submitted, to free pieces early. That frees nothing, since a
  reducer pins its maps' whole records, and four million single releases are costly. Dropping a map's refs together took
  the driver's CPU for Q3 at 1,000 partitions from 16.4 to 10.9 s (one run each, at scale 1, on a busy machine).

## Measuring it again

```sh
pip install '.[bench]' && cd bench
python tpch.py make /tmp/tpch --scale 10 --partitions 200   # or 1000
for engine in treadle distributed duckdb; do python tpch.py $engine /tmp/tpch; done
python tpch.py treadle /tmp/tpch --kill --stores 0.25
```
