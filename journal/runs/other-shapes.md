# Log: jobs of other shapes

A runtime tuned on one script may be fast only there. `bench/other_shapes.py` has thirteen jobs that are unlike the
[main job](../main-job.md), each with a fresh seed, uneven traffic and a checked answer, and each runs on Ray too.

## Three jobs that have limits

These figures are from a shared machine of 32 cores, with a load of 15 to 36, and the `quick` build. They are single
runs, or both of two runs. An *edge* is one input of one task.

| Shape | Limit | One node | 32 nodes of one CPU |
|---|---|---|---|
| A sparse, ragged join of mixed values | CPU for an edge within 3 x the main job's | 1.4 x (20 µs) | 2.1 x (43 µs) |
| 200 x 200 pieces of 200 KiB | No slower than Ray on one node: 5.4 and 5.9 s | 2.6 and 2.8 s | 3.5 s |
| Tasks of 1.5 s hidden among short ones | Every task starts within 0.3 s | 0.08 s | 0.08 s |

The join had also passed under load averages of over 100, at 2.2 x and 1.8 x.

## The other jobs

These are seconds, as medians of three runs of release builds on an otherwise idle machine of the same size, before and
after the changes below and those in [spin-before-sleep](../spin-before-sleep.md) and
[shared-memory-files](../shared-memory-files.md). Ray's are single runs on one node of the shared machine, under load
averages of over 100, so they are only a rough guide.

| Shape | One node: before | after | 32 nodes: before | after | Ray |
|---|---|---|---|---|---|
| A graph grown from each result (its size varies with the seed) | 1.47 | 1.27 | 0.80 | 0.78 | |
| A recursive tree of 4,000 tasks | 0.23 | 0.25 | 0.33 | 0.31 | |
| 96,000 calls to actors with hot keys | 0.44 | 0.40 | 0.31 | 0.32 | 21 |
| 400 x 400 slices of arrays | 0.50 | **0.18** | 0.58 | **0.22** | |
| 4,096 histograms, added in pairs | 0.34 | 0.37 | 0.65 | 0.57 | |
| 100 rounds of a model sent to 64 shards | 0.89 | 0.87 | 2.90 | 2.36 | 9.2 |
| 20,000 calls, each with its own options | 1.84 | **0.86** | 1.91 | **0.79** | |
| Generators whose chunks go to tasks | 0.43 | 0.43 | 0.51 | 0.52 | 9.0 |

## Slow cases that were fixed

- **Small arrays** went through cloudpickle, and the exchange of array slices took 11.5 core-seconds. An array of plain
  numbers in C order is now written as its type, its shape and its bytes, and the exchange takes 3.1 (0043197).
- **Setting options for each call** read the function's signature anew each time. The signature is now read once
  (21ffe15).
- **Two very short functions, submitted alternately,** reached workers one task at a time, because a batch holds tasks
  of only one function. The owner now sorts such tasks into runs (583a988). 20,000 of them went from 2.0-2.7
  core-seconds to 0.5.
- **`wait` on a shuffled list** sorted the list at every call, to find repeats. It now hashes the list (cd6e4d5). Taking
  10,000 results one at a time went from 6.5-6.8 s of the driver's CPU time to 3.0 s.

The last two figures are single runs on the shared machine.

## Slow cases that remain

- **Every task verifies the checksum of all of a large input,** however little of it the task reads.
  [reader-checksums](../reader-checksums.md) has the figures and the reason.
- **`wait` reads its whole list at every call**, so such a loop is quadratic. `as_completed` is not.
- **Rounds that send one value of 400 KB to 32 nodes** take nearly three times as long as on one node. We have not
  profiled that.

## Measuring it again

```sh
python bench/other_shapes.py
python bench/other_shapes.py --nodes 32
```
