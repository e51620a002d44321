# Shuffle tables with no Python object for each piece

Every figure here is from four cores of a 32-core machine that other work kept busy, with a release build. The rows are TPC-H's
`lineitem`, in files of 120,000 rows and 16.6 MB. CPU seconds count every process of the job. Runs differed by up to a quarter.

## The problem

A shuffle written with plain tasks makes each piece a Python table twice, and frees it twice. That cost more than the job's own work,
and `bench/repartition.py` took about three times its floor. Each program also had to hash its own keys, and the libraries' hashes
differ between widths of integer, so a join of `int32` with `int64` could lose rows in silence.

A file costs the floor about 45 ms: 23 to read it, 15 to sort its rows and 7 to summarise them. Moving a file's bytes takes about seven
passes over 10 to 16 MB, or 10 to 12 ms. So a shuffle can come near that floor only if it also sorts faster than NumPy and pyarrow do.

## The interface

- **A map returns a `Partitioned`, and its results are ordinary ones.** One stored batch for each stripe would save each piece's
  schema, but a piece would no longer be an object that can be got, checked, repaired and freed alone. It was not built.
- **`merged(refs)` is an argument, and not a call inside the reducer.** Its refs are then inputs, so the task waits for them, is placed beside
  them and is admitted by their size. A call inside the task would have had none of that.
- **`Shuffle` only holds lazy sequences of refs.** An option on the map was the alternative, but `zip(*rows)` would still have made every ref.
- **Batches end by size alone.** How many pieces a node sends at once depends on faults, and a rerun that added its floats in other
  batches would have another digest. The size is that of the unpacked table, since a packed constant column takes almost no room.
- **Whatever the extension declines goes to the library's `slice` and `concat`.** Differing schemas therefore need no rule of ours.

| CPU seconds for 100 files, less reading them | 200 partitions: by hand; `treadle.tables` | 1,000 partitions |
|---|---|---|
| pyarrow | 2.9; 1.4 | 4.0; 2.3 |
| Polars | 5.6; 3.1 | 7.9; 4.3 |
| pandas, with pandas' own `take` | 7.8; 3.8 | 23.4; 5.0 |
| pandas, sorted as raw arrays (a faster minute) | 5.7; 2.4 | 13.3; 2.8 |

"By hand" already encodes its pieces in groups, and packs them, so these are the interface's own gains.

## Which keys meet

| Option for numbers | What is wrong with it |
|---|---|
| Widen to 64 bits, and hash the bits | `1` misses `1.0`, and pandas makes floats of any integers that have a null. |
| Hash whole floats as integers | 2^53 + 1 misses the float 2^53, which the libraries' joins call equal. Decimals need a third rule. |
| **Hash the nearest `f64`** | Numbers that agree in their first 15 digits may share a partition: up to 2,048 adjacent values of 64 bits. |

The last can cost balance, and the others cost rows, so we took it. A decimal must be rounded correctly, or its hash would depend on its
scale. One division does that when both operands are exact, and the standard library's parser does it otherwise. Hashing takes 6 ns a row.

pyarrow's conversion of a pandas column of objects takes its type from the first value, so the classes are checked first. arrow-rs
drops the extension type of a dictionary's values, which let categories of periods through as integers until a test found it. It also
refuses metadata that is not UTF-8, so it is given columns without names or metadata.

## Sorting the rows

We expected arrow-rs's `take` to be enough. It was little faster than pyarrow's: it calls `memcpy` for each string, and each read misses the cache.

| ms for one file, from a cold cache, in a program of its own | 200 partitions | 2,000 | 10,000 |
|---|---|---|---|
| Numbers: gathered, as `take` does | 3.2 | 3.2 | 3.2 |
| Gathered, after one pass that reads the column into the cache | 2.1 | 2.2 | 2.5 |
| **Scattered** | 1.1 | 1.8 | 2.0 |
| Strings: gathered with `memcpy`, as `take` does | 8.3 | 8.1 | 9.0 |
| Gathered with copies of 64 bytes (commit 70765fba) | 4.5 | 4.9 | 5.3 |
| Gathered with 16 or 48 bytes, after that pass | 3.3 | 3.5 | 3.9 |
| Scattered with 64 bytes | 2.7 | 4.4 | 5.3 |
| **Scattered with 16 or 48 bytes** | 2.2 | 3.6 | 4.6 |

The first pass helps only while a column fits in the cache, and scattering has no such limit. All of `by_key` took 15.6 ms with `take`, 11.6 to 13.1
with the fixed copies, and 7.2 with scattering, beside 17 to 19 for the floor's own sort. Polars' frames are gathered by Polars.

`take` and `concat` at first stayed for the other types. They are compiled for every type, and made the extension 14.5 MB where it is 11.0
without them. So pyarrow now joins chunks and takes those columns, and arrow-rs supplies only the arrays and their import.

## pandas

A frame's pieces are stored as Arrow tables of its raw arrays, with the labels and dtypes in the schema, so that cutting and merging are written once.
pyarrow's own conversion was not used, because it takes NaN for null and changes dtypes. A `RangeIndex` becomes integers first: `take` and `concat`
return one whenever the rows happen to be evenly spaced, and nothing else about a piece's type depends on its rows. Generated frames found that
`from_codes` narrows a categorical's codes, so a frame with wide codes is left to pandas.

## Other costs that the profile showed

- `pyarrow.table(...)` imports pandas, in every worker. `Table.from_arrays` does not.
- A third of the job was page faults, since glibc gave each sorted table's pages back. With a heap that is kept between tasks, 100 files fell from 7.5 to 4.7 CPU seconds.
- A reducer of 83 MB got its pieces in private buffers, copied them out, and gave the buffers' pages back. Copying packed tables to the heap as they
  arrive took 240 files in 48 partitions from 14.0 to 15.2 CPU seconds down to 11.4 to 14.3 (six warm runs each, in turn), beside a floor of 12.8 to 14.4.
  Plain tasks went from 18.5 to 20.0 down to 13.5 to 17.4. The clock showed no gain for the interface, at a load of 130.
- The `quick` profile does not inline the codec's copies, and made the job cost 11.7 where the release cost 7.5.
