# Store tables in a canonical columnar form

## The problem

The [main job](main-job.md) was fast only with `bytes`. [bench/tables.py](../bench/tables.py) gives each piece a few
dozen rows of a table instead. Pickled, a 2.7 KB Arrow table cost 136 µs to return and 41 µs to receive, where bytes
cost 1. Worse, pyarrow pickles a slice with all of its table's buffers, so the plain program would have stored each
map's table 2,000 times and filled the disk.

A rerun is accepted only if it [gives the same bytes](rerun-digests.md). So an encoding must also leave out whatever is
not part of the value.

## The options

| | For each piece | What became of it |
|---|---|---|
| Pickle, after copying each slice | What `--cut take` cost before: 7.7 times its floor | It is the fallback. |
| Arrow's IPC format, through pyarrow | About 6 µs to write and 5 µs to read | Built as [bench/tables_by_hand.py](../bench/tables_by_hand.py), and no faster than what we kept. |
| IPC through the `arrow` crates | Not built | It adds a conversion on each side, and does not make the bytes canonical either. |
| **Arrow's C data interface, and its columnar layout in a canonical form** | The same as IPC | Kept (f725a02). |

IPC writes whatever lies under a null and after the last bit of a bitmap, which a kernel may have left uninitialised. It
keeps the whole data buffer of an empty string slice. Polars' strings are views, and its own pickle of five rows kept
900 KB of their neighbours. Each of these needs a pass over the buffers, and once that pass exists, IPC adds only a
header. The C data interface also serves Polars without pyarrow. The price is about 1,300 lines of Rust, some of it
unsafe, and a stored form that only Treadle reads.

## The choice

Values of pyarrow and Polars cross Arrow's C data interface, and are stored in a canonical form of Arrow's columnar
layout.

A pandas frame is not converted to Arrow, which would change some dtypes. It is taken apart into its blocks, each a
NumPy array or an Arrow column, and assembled with pandas' internal constructors. So only the releases that we have
tested take that path.

**The schema** is described once for all the returns of a task, and parsed once in each process. It is still *stored* in
every piece: 85 bytes for this job's Arrow tables, where IPC takes 384, and 203 bytes for pandas. We did not build a
schema that is shared within a task's output. A reducer reads one piece from each map, so it would fetch 2,000 schemas
either way, and a piece could no longer be checked or moved alone. The cost shows when a schema or a dictionary is
large, as with many categories.

### Results

These are seconds for 2,000 x 2,000 on 32 local nodes of a quiet 32-core machine (AMD EPYC), with old and new in turn,
fresh seeds and every answer checked. Each is the median of three runs, or six for the first row, with the range. Every
worker still imported its libraries itself, which [preloading.md](preloading.md) has since changed for all but a node's
first job.

| | Floor | Pickled (2f282e7) | Now | Times the floor | Limit |
|---|---|---|---|---|---|
| Arrow slices | 1.9 | It cannot run. | 7.1 (6.8 to 7.5) | 3.9 (3.7 to 4.0) | 3.5: **missed** |
| The same, as IPC bytes by hand | 1.8 | Not run | 7.0 (6.3 to 7.2) | 3.8 (3.6 to 3.9) | |
| `--cut take` | 6.7 | 50 (50 to 68) | 12.2 (12.1 to 13.5) | 1.85 (1.81 to 1.95) | 2 |
| `--frames polars` | 2.4 | 21 (20 to 25) | 11.0 (10.6 to 11.5) | 4.6 (4.6 to 4.7) | 4: **missed** |
| `--frames pandas` | 14.3 | 97 (86 to 105) | 27.4 (27.0 to 27.7) | 1.9 (1.4 to 1.9) | 2.5 |

With preloading, `python bench/table_job.py arrow polars` gave the three runs below, in order, on another machine of the
same kind. Its floors were higher, so only the multiples compare with those above. The first Arrow run was the first job
on a fresh machine. README.md quotes these medians.

| | Floor | Seconds | Times the floor | Limit, for the median |
|---|---|---|---|---|
| Arrow slices | 2.3 | 13.6, 9.3, 8.4 | 5.69, 3.97, 3.74 | 3.5: **missed** |
| `--frames polars` | 2.7 | 12.5, 10.5, 10.7 | 4.61, 3.94, 3.80 | 4: met narrowly, and not by the first run |

What is left for Polars is mostly its own import, export and freeing of 2,000 small frames for each task. It must also
be asked for each frame's names and types first, because it panics when it exports some schemas.

### Smaller changes that were tried

These were timed on a busy machine, with the variants taking turns on one core so that they met the same load.

| | Effect | Kept? |
|---|---|---|
| `to_batches` and an export of each batch, in place of `is_cpu` and a stream | Those two calls cost 10 µs, and `to_batches` costs 1 | Yes |
| No fastbins in glibc's `malloc` | An Arrow reduce went from 24 to 19 µs for each piece, and from 37 to 30 | Yes |
| Making a Polars frame without `DataFrame.__init__` | A reduce went from 32 to 29 µs for each piece | Yes, after the table above |
| A higher threshold for trimming the heap | 1 µs in a map, and none in a reduce | No |
| Pausing Python's collector while inputs are decoded | None, although the collector was 30% of the profile for pandas | No |

## Wrong guesses

Small tables are now [packed](packed-tables.md), and handled [in groups](tables-in-groups.md). Frames of pandas no longer share
mutable labels, and what lies under their masks is now stored.
[bugs/pandas-frames-came-back-changed.md](bugs/pandas-frames-came-back-changed.md) says why, and what that cost.

Property tests, and runs against older releases of the libraries, found these mistakes.

- We took imported memory to be read-only. Before 1.38, Polars writes into it, which spoiled the stored object. Every
  reader now has private memory.
- We took a library's own pickle to be repeatable. pandas pickles the cached properties of a dtype, and pyarrow pickles
  a count of nulls only once something has asked for it. Polars 1.32 exports every category that the process has seen.
- We took such a pickle to be faithful too, but pyarrow's loses the name of a fixed-size list's field.
- We borrowed a large buffer if its nulls were already zero, and copied it otherwise. Inside a pickle, that changed the
  list of buffers.

A value that falls back to pickle is only as repeatable as its library makes it: what lies under its nulls is stored as
it is.

## Measuring it again

```sh
python bench/table_job.py
TABLE_EXAMPLES=2000 pytest -k test_tables    # searches further for values that come back changed
```
