# Pack small tables with a light codec

## The problem

On the night's machines, a GiB that is sent and stored costs 8 to 9 core-seconds. Most bytes of a table's numbers and offsets are
the same in every row, and a piece of 40 rows also spent 6% on counts and padding.

## The options

Each cell is the ratio to the [plain form](tables.md), and the core-seconds for each GiB of that form, there and back. Pieces were
coded one by one. LZ4 and zstd were called through pyarrow, which adds about 0.5 s at 2 KiB. The machine was busy, and each is the
least of five runs or more.

| | 40 rows of `bench/tables.py` | 60 rows of TPC-H's `lineitem` | 600 such rows | Random floats |
|---|---|---|---|---|
| LZ4 | 1.42, 2.9 | 1.71, 2.5 | 1.90, 1.8 | 1.00, 0.5 |
| zstd at level 1 | 1.78, 17 | 2.45, 7.5 | 2.67, 3.7 | 1.07, 2.3 |
| **Only the bytes that vary** | **1.57** | **1.92** | **1.93** | **1.14** |
| All of cutting, storing and merging, with that codec | 0.99 | 0.75 | 0.42 | 0.69 |
| The same with no codec (6baf4671) | 1.69 | 0.82 | 0.41 | 0.55 |

The light codec's cost is within the noise, because it replaces a copy on each side. For `lineitem` it should save about 4 of the 8.5 s.
LZ4 would save about 2, after its own cost, and zstd at most 1.6. On one machine, where a byte costs little, both would lose. These
savings are estimates: no slow network or disk was timed.

## The choice

**A table under 1 MiB is always packed, and a larger one never is.** The reader of a small one had to copy it anyway, and a large one is
promised to be read in place. The rule depends only on the value, so a rerun gives the same bytes wherever it runs.

A column stores the bytes between the lowest and the highest that differ from its first value's. Offsets and string views become
lengths, which usually take one byte or none. Each width has its own loop, which the compiler vectorises, so there is no `pext` and no
test of the CPU.

## Strings

With numbers packed, strings were most of what was left. A column of 128 rows or more with few different strings now stores each once, and 1 to 8
bits for a row. Any other with 8 KiB of text gets LZ4, if 4 KiB from its middle shrink by a quarter. Smaller pieces, such as the main job's, pay one byte.

Each cell is the ratio to Arrow's size, and the core-seconds for each GiB, there and back, on a busy machine. Our own two rows are whole calls
of `put` and `get` in a `quick` build, and the others are only the codec, so compare those times only within each pair.

| | 600 rows of `lineitem`, with decimals | 4,000 | 4,000 events of `bench/pipelines.py` | 600 random records |
|---|---|---|---|---|
| LZ4 of the whole piece | 2.37, 1.9 | 2.49, 2.0 | 1.86, 2.4 | 1.00, 0.5 |
| zstd at level 1 | 3.40, 3.3 | 4.02, 4.3 | 2.69, 4.7 | 1.00, 2.3 |
| Only numbers packed | 2.40, 2.8 | 2.45, 2.6 | 1.64, 3.8 | 1.08, 1.3 |
| **Strings too** | **4.49**, 4.3 | **4.86**, 4.2 | **3.58**, 3.0 | 1.08, 2.2 |

Knowing the columns beats zstd's ratio at less than half of its cost. The last cell was spent hashing strings that never repeat, so the search now ends
after 48 rows with no repeat. That was not timed again. The pieces of [`Partitions`](partitions.md), which no user reads, are packed up to 128 MiB.

A column whose chunks share a dictionary is pickled with that dictionary once. Dictionaries are compared by their stored bytes, so the result does not
depend on which share memory.

## What it leaves

- Nothing compresses integers of both signs, tables inside pickles or the NumPy blocks of pandas.
- A node counts a piece's stored size. A piece of constant columns may be a hundred bytes there, and nearly 1 MiB in its reader.
- Rows that share one long string through their views each store it, until that reaches 1 MiB.
- Smaller pieces took a reducer's 60 KB under the size from which inputs used the arena, which raised the kernel's copies from 5,300
  to 6,700 bytes for each piece. With that threshold lowered they are 3,300.

## Measuring it again

```sh
python bench/counts.py arrow polars
```
