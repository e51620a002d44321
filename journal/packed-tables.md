# Pack small tables with a light codec

## The problem

On the night's machines, a GiB that is sent and stored costs 8 to 9 core-seconds. Most bytes of a table's numbers and offsets are
the same in every row, and a piece of 40 rows also spent 6% on counts and padding.

### The roofline, derived afterwards from recorded figures

Cutting and merging copy each byte at least twice, which is 0.22 s a GiB at [0.11 CPU seconds a GiB](warm-store.md). With the codec
they take 0.42 s for pieces of 600 rows, and 0.99 s for those of 40. For size, the best that we measured is zstd's, and the codec has
0.72 to 0.88 of its ratio on the three tables.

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

## What it leaves

- Strings are not compressed, nor are integers of both signs, tables inside pickles or the NumPy blocks of pandas.
- A node counts a piece's stored size. A piece of constant columns may be a hundred bytes there, and nearly 1 MiB in its reader.
- Rows that share one long string through their views each store it, until that reaches 1 MiB.
- Smaller pieces took a reducer's 60 KB under the size from which inputs used the arena, which raised the kernel's copies from 5,300
  to 6,700 bytes for each piece. With that threshold lowered they are 3,300.

## Measuring it again

```sh
python bench/counts.py arrow polars
```
