# Pack a shuffle's larger pieces, unpack into one allocation, and mend the worst shapes

## The problem

Every figure for tables came from six flat columns, or from TPC-H's rows in pieces of under 1 MiB. `bench/table_shapes.py` tries eight
shapes in three libraries, as slices and by `treadle.tables`. On 9677b56d all of its 48 cases took under three times their floor, but for these.

| Shape | Times the floor | The cause |
|---|---|---|
| pandas, with an array and a dict in each row | 16 to 24 | Each array went through five Python functions of the result pickler. |
| pandas, with dates as objects | 3 to 7 | The same. |
| pandas slices with 5,000 categories | 13 | Each piece has its own dtype, and `concat` hashed all its strings. |
| pyarrow slices with 5,000 categories | 4.6 | Each piece stores the dictionary. |

Giving each map of `bench/repartition.py tables` two files, so that pieces were 1.8 MB, cost 40% more CPU for the same rows.

All figures are from four cores of a machine at a load of 60 to 170, in release builds, old and new in turn.

## The changes, each by itself

| Change | Measured by | Before | After |
|---|---|---|---|
| A shuffle's pieces are packed up to 8 MiB | CPU seconds, pieces of 1.8 MB, four nodes | 27.0, 25.2 | 16.9, 17.4 |
| | The same on one node | 22.7, 23.3 | 18.6, 19.8 |
| | Pieces of 4.6 MB, one node | 25.7, 23.1 | 23.8, 21.4 |
| | The cost: peak MiB of a reducer of 391 MiB | 549 | 596 |
| A small batch is unpacked into one allocation | CPU seconds of `tables.py` at 1,000 squared, Arrow | 39.6, 39.6, 45.3 | 37.0, 38.8, 42.4 |
| | Polars | 58.3, 57.6, 52.0 | 53.3, 50.9, 50.9 |
| Pieces with the same immutable categories share their hash | Seconds at 100 squared, 5,000 categories; 20 | 3.3; 0.52 | 0.65; 0.25 |
| Dates, decimals and arrays of numbers skip the pickler's checks | The same, arrays and dicts; dates | 3.8; 0.89 | 2.9; 0.86 |

On one node, packing saved CPU but no time that we could see. A map holds all its packed pieces at once, so the limit falls to 1 MiB as
its pieces go from 32 to 256. Rows that share a long string keep the limit of 1 MiB, since packing gives each its own copy.

## What is left

In the Arrow job, pyarrow and its allocator have 41% of the samples, the C library 13%, the nodes 14% and the extension 9%. pyarrow's
share is cache misses on the objects of 2,000 live tables, which the floor makes once and a shuffle must make twice. An extension that cost nothing would
take the job from 3.3 times its floor only to about 3. It was 2.8 when inputs were slices of one import, [which programs could see](bugs/small-tables-arrived-as-slices.md).

A schema or a dictionary is still stored with each piece, because a piece is checked, moved, recomputed and decoded alone. Columns of
arrays and dicts are still pickled row by row, since rows may share them.

## Wrong guesses

- That the allocator had stopped being preloaded. Our `PYTHONPATH` named a second copy of Treadle, which shadowed the installed one, and
  a job that shadows a module gets no preloaded zygote. Compare builds from an environment that has none.

## Measuring it again

```sh
python bench/table_shapes.py
python bench/repartition.py tables FOLDER --partitions 20 --set '{"files_per_map": 2}'
```
