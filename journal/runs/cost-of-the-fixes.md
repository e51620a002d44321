# What the fixes for lost data and wrong answers cost

a92818d and a later commit ran in turn on one otherwise idle machine of 32 cores, as release builds. Every answer was
checked, and was right. The times are in seconds, as medians with their ranges.

| Job | a92818d | After | Commit | Runs of each |
|---|---|---|---|---|
| `bench/shuffle.py`, 32 nodes, warm | 3.1 (2.7 to 3.5) | 2.8 (2.5 to 3.1) | ebe0279 | 6 |
| `bench/shuffle.py`, 1 node | 2.2 (2.0 to 2.3) | 2.0 (2.0 to 2.4) | ebe0279 | 6 |
| `--form puts`, 32 nodes | 4.8 (4.7 to 8.6) | 4.7 (4.6 to 4.8) | e4747ce | 3 |
| `bench/tables.py`, 32 nodes | 8.8 (7.9 to 9.5) | 8.3 (8.0 to 8.7) | e4747ce | 3 |
| `--frames pandas`, 32 nodes | 32 | **50** | e4747ce | 1 |

In `bench/micro.py`, putting and reading a large value fell from 3,930 MiB/s (3,910 to 4,200) to **3,330** (3,300 to
3,530). The ranges of the other rates overlap.

These are single runs at e4747ce, with nothing to compare them with.

| Nodes | Returns | Puts | Tables |
|---|---|---|---|
| 1 | | 3.7 | 7.7 |
| 400, on the one machine | 9.4 | 9.5 | 32 |

`bench/faults.py kill-on-a-network cut` passed in both forms on 32 nodes. It strikes at a random moment, and the kills
came 2.2 s into a job of 2.7 s, and 3.5 s into one of 5.1 s.

Each file in `journal/bugs` gives the other costs of its fix. The protocol's version became 11, so these nodes refuse
older ones.

## From d5756aa3 to 79dbc4ae

These two ran in turn in the same way, three times each. One run was the main job on 1 node, and on 32 nodes twice with
returns, once with puts and once with tables, followed by `bench/micro.py`. Every answer was right. The jobs' own times
were not kept.

| | d5756aa3 | 79dbc4ae |
|---|---|---|
| Seconds for the whole run | 45.2 (43.8 to 49.0) | 43.2 (42.7 to 44.1) |
| Tasks from one driver, in thousands a second | 264 (242 to 280) | 272 (259 to 275) |
| Round trips of a task, in thousands a second | 6.0 (5.7 to 6.1) | 6.0 (5.4 to 6.9) |
| Putting and reading a large value, in MiB/s | 3,320 (3,100 to 3,550) | 3,340 (3,310 to 3,550) |
| Cold starts a second | 3.94 (3.93 to 4.02) | **3.69** (3.57 to 3.91) |

No other rate of `bench/micro.py` fell below its earlier range. These runs pickle few instances or sets, so they do not
show what repeatable pickles cost. The protocol's version became 12.

## From d5756aa3 to ec3a0cab

These runs were the same again, on a host that was busier. The first run of d5756aa3 was also its machine's first.

| | d5756aa3 | ec3a0cab |
|---|---|---|
| Seconds for the main job on 1 node | 2.3 (2.2 to 5.9) | 2.2 (2.2 to 2.4) |
| On 32 nodes, warm | 3.1 (3.0 to 3.8) | 2.9 (2.7 to 3.3) |
| With puts | 5.2 (4.9 to 5.8) | 5.2 (4.6 to 5.3) |
| With tables | 10.2 (9.7 to 12.2) | 9.7 (8.5 to 10.1) |
| Small puts, in thousands a second | 379 (336 to 392) | **289** (247 to 382) |
| Waits for one ref at a time, in thousands a second | 15.2 (14.5 to 15.6) | **13.0** (8.8 to 15.0) |

The medians of the other rates were not below their earlier ranges. The two in bold may be the cost of peeking before each read of a
local link, or may be noise.

## From 32be98e0 to 0104b3b6

These ran in turn on one node of 32 cores, three times each, on a noisy host. Every answer was right. The first run of 32be98e0 was also
its machine's first. The protocol's version became 13.

| | 32be98e0 | 0104b3b6 |
|---|---|---|
| Seconds for the main job | 2.8 (2.5 to 6.0) | 2.6 (2.3 to 3.0) |
| A shuffle of 700 by 700 pandas frames | 7.3 (6.1 to 9.0) | **8.2** (7.2 to 9.9) |

The ranges overlap, but some slowing of frames is to be expected from [their repeatable schemas](../bugs/frame-with-dates-was-not-recomputed.md).

## From a92818d to 0aa0c17e, after the last fix

These were release builds, in turn, three times each, on a host whose speed varied. Every answer was right. The protocol's version became 14.

| Seconds | a92818d | 0aa0c17e |
|---|---|---|
| The main job on 1 node | 2.5 (1.9 to 2.8) | 1.9 (1.9 to 2.3) |
| On 32 nodes, warm | 3.3 (2.2 to 4.0) | 2.5 (2.5 to 3.0) |
| With puts | 5.0 (4.3 to 6.1) | 4.4 (4.4 to 5.0) |
| With pyarrow | 10.0 (7.6 to 12.1) | 9.3 (8.8 to 10.1) |
| With Polars | 13.9 (10.0 to 16.6) | 13.8 (12.1 to 14.8) |
| With pandas | 33 (24 to 37) | **61** (53 to 67) |

Only the ranges for pandas do not overlap. That is the cost of frames that come back exactly, and that a rerun pickles the same.
