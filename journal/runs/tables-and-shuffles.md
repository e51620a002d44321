# Small tables, `treadle.tables` and Dask's exchanges, tried by someone who wrote none of them

The code was that of c794b593, and ce3a812a told regressions from old behaviour. The machine was busy, and nothing was timed.
Three sets of libraries were used: pyarrow 27, Polars 2.2 and pandas 3.1; 22, 1.38 and 3.0; and 17, 1.20 and 2.2. Dask ran only with the first.

## What broke

| | Now |
|---|---|
| [`merged` dropped the rows of large record batches and arrays](../bugs/merged-record-batches-lost-rows.md) | Fixed |
| [Nested columns and string views showed their neighbours, or could not be exported](../bugs/sliced-tables-showed-their-neighbours.md) | Fixed |
| [A stream's tables depended on their batch](../bugs/streamed-tables-depended-on-their-batch.md) | Fixed |
| pyarrow's own pickle of a flat slice holds its group. 500 tables took 90 MB, where they had taken 0.3. | A known issue |
| Reading a flat pyarrow slice with nulls through `__dataframe__()` raises `ArrowInvalid`. | The same issue |
| If you name the first frame's `columns` after reading several, `pandas.concat` keeps that name. It used to drop it. No other frame changes. | Left |

## What held

- About 60 kinds of table, each cut into 13 pieces with empty ones among them. They were read together, stored again, cut by `by_row`, and given to
  `merged` and `batches`. Those of pyarrow and Polars were converted to other libraries. A pyarrow table with no columns keeps its rows in `merged`, though not in `concat_tables`.
- A shuffle of 1.2 million rows in each library, with pieces from none to over 16 MiB and dictionaries that differed, equalled the library's concatenation.
- Equal keys met in about 190 forms of column and index. Sparse and big-endian keys, and objects that are times, were refused with `UnsupportedError`.
  Wrong counts, names, partitions and classes raised at once.
- 100 random rechunks (masked, object, structured and big-endian arrays, and empty chunks) and 116 shuffles, sorts and joins over 13 types gave what Dask's own scheduler gives.
- Sibling tasks with refs, the script's classes and constants of up to 5 MB each got a copy of their own.
- A rechunk and a join gave the right answer when two of four nodes were killed as their second halves began. Each was run once.
- A reader of `batches` (240 MB, one copy) got the same batches when one of the two nodes with its pieces was killed after the first.
- A worker with the allocator ran DuckDB, scikit-learn, SciPy, Polars, threads and a forked pool, and its subprocess did not inherit it. PyTorch and CUDA were not tried.

## Tests that these changes altered

| Test | Verdict |
|---|---|
| `tests/scale/test_counts.py` | Stricter: limits only fell. |
| `tests/libraries/test_dask_parts.py` | Rightly replaced: an empty piece is now a table, and the set of kinds is still exact. |
| `tests/project/test_licences.py` | Allows one more permissive licence, BSD-2-Clause. |
| `check/tables.py` | As strict, and it now compares a Polars value's shape too. |

`tests/shuffles/test_reruns.py` had once failed before its fault, with four of its six maps' results on the node to be killed. Soft affinity allows that.
A resource now pins the maps, and a new node runs them again. Its sizes, limits and assertions are unchanged.
