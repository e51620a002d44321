# Log: the main job, tables and everyday operations on a quiet machine

A fresh virtual machine with 32 AMD EPYC cores ran release builds in turn, three times each. Every answer was checked. Cells are seconds, in the order of the runs.

## Against d757a03a

| | d757a03a | 10950217 | Over its floor, median | Limit |
|---|---|---|---|---|
| The main job, embedded | 2.30, 2.00, 2.04 | 1.88, 1.88, 1.82 | 2.37 | 2.5 |
| The first job on 32 nodes | 5.03, 2.79, 2.85 | 2.84, 2.98, 2.71 | 3.56 | 4.5 |
| The next | 2.84, 2.36, 2.45 | 2.54, 2.64, 2.37 | **3.12** | 3 |
| `--barrier` | 2.89, 2.93, 2.71 | 2.68, 2.84, 2.56 | | No loss |
| `--form puts` | 4.99, 4.17, 4.07 | 4.54, 4.62, 4.32 | | No loss |
| `tables.py`: Arrow | 9.55, 8.14, 8.21 | 5.78, 5.85, 5.41 | **2.82** | 2.6 |
| Polars | 12.8, 12.1, 11.4 | 7.51, 7.63, 6.85 | **2.73** | 2.7 |
| pandas, 1,000 x 1,000 | 13.4, 15.2, 12.6 | 6.77, 6.95, 6.38 | **1.53** | 1.5 |

10950217 is an earlier version of 2aebbc26. The main job has hardly changed on one machine: d757a03a meets the first two limits on this hardware too, once the machine's memory has been touched.
The shuffle of puts may be 6 to 10% slower.

`micro.py`, in thousands a second. **The first three are slower beyond the noise.**

| | d757a03a | 10950217 |
|---|---|---|
| Tasks from one driver | 275, 262, 292 | 195, 221, 233 |
| Tasks from many owners | 501, 466, 470 | 376, 407, 418 |
| Round trips of tasks | 6.6, 6.0, 7.1 | 4.5, 5.1, 5.2 |
| Round trips of actors | 7.5, 6.6, 8.1 | 5.8, 5.8, 7.4 |
| Gets of a ready object | 2,282, 2,320, 2,329 | 1,457, 1,960, 1,985 |
| Waits, one at a time | 15.8, 15.7, 15.8 | 14.6, 14.5, 15.1 |

ce3a812a had already lost most of the first two. A `getcwd` in the caller and another in the worker are suspects, but nothing has been profiled. Gets and waits look slower too.

## `repartition.py`, at 55e213f8

TPC-H's lineitem at scale 20, on one node. A pair is a process's first and second run.

| Engine | 200 partitions | 2,000 |
|---|---|---|
| The floor | 2.57 and 2.46; 2.42 and 2.42; 2.36 and 2.42 | 2.45; 2.31; 2.33 |
| `tables` | 3.44 and 3.24; 3.42 and 3.26; 3.36 and 3.18 | 3.47 and 3.34; 3.40 and 3.24; 3.31 and 3.17 |
| `tasks` | 3.92 and 3.63; 3.90 and 3.66; 3.87 and 3.60 | 5.65; 5.56; 5.57 |
| `dask` | 7.99; 7.75; 7.57 | |
| `tasks` on Ray, 32 files for each map | 15.9 and 8.57; 8.40 and 6.47; 8.32 and 6.74 | |

`tables` takes 1.34 and 1.39 times the floor in second runs, against a limit of 1.3. `tasks` takes 1.5 (limit 1.8), and 2.4 in first runs (2.2).
Ray's tasks with one map for each core were the best other engine on four cores, so only they were run here. `tables` is 2.1 times as fast in second runs, and 2.5 in first ones.

## With resuming, profiles and groups (13869037)

Three runs in turn with d757a03a, on a quiet machine. Small tables are no longer slices, and the release is built in one unit. That made the wheel fit its
32 MiB again, and a build on 32 cores take 281 s and not 83. Four units gave about 31.9 MiB.

| | d757a03a | 13869037 |
|---|---|---|
| The main job on one node, seconds (floor 0.7) | 2.58, 1.91, 1.86 | 1.85, 1.89, 1.91 |
| On 32 nodes: their first job | 4.82, 2.82, 2.79 | 2.61, 2.65, 2.60 |
| Later jobs, six runs (floor 0.76) | 2.29 to 2.62 | 2.12 to 2.30, median 2.25 |
| The same as a named run | | 2.31 to 2.35, median 2.34 |
| Arrow pieces (floor 1.9) | 9.1, 7.6, 8.4 | 6.3, 6.3, 6.0 |
| Tasks from one driver, thousands a second | 327, 285, 295 | **250, 244, 273** |
| From many owners | 512, 489, 492 | 475, 473, 538 |
| Round trips | 6.4, 7.1, 6.6 | 6.2, 5.8, 6.5 |
| Actor calls | 391, 405, 408 | 394, 311, 390 |
| Gets of a ready object | 1,588, 1,624, 1,656 | 1,641, 1,663, 1,789 |
| Cold starts a second | 3.8, 3.9, 3.8 | **3.2, 3.0, 3.3** |

A cold start has become 45 ms slower, which we have not profiled.

## With shared names (8d23cb92)

Three runs in turn with d757a03a, on a quiet machine, both from bytecode. Every answer was right.

| | d757a03a | 8d23cb92 |
|---|---|---|
| The main job on one node, seconds (floor 0.8) | 4.59, 2.07, 2.08 | 2.04, 1.99, 1.95 |
| On 32 nodes: their first job | 5.06, 3.17, 3.08 | 3.15, 3.02, 2.92 |
| The second | 3.28, 2.76, 2.62 | 2.61, 2.56, 2.48 |
| The third, which only the new build runs as a named run | 2.98, 2.55, 2.52 | 2.68, 2.64, 2.57 |
| Arrow pieces (floor 2.0) | 10.4, 8.4, 8.7 | 7.0, 6.8, 6.2 |
| Tasks from one driver, thousands a second | 267, 261, 259 | 237, 280, 309 |
| From many owners | 458, 466, 420 | 413, 464, 466 |
| Round trips | 5.1, 5.7, 6.1 | **5.0, 5.9, 5.0** |
| Hops of a chain | 7.2, 8.6, 7.6 | **7.3, 7.2, 7.1** |
| Actor calls | 260, 389, 375 | 295, 385, 364 |
| Cold starts a second | 6.3, 6.9, 5.9 | **4.9, 5.8, 5.8** |
