# Log: everyday operations, against Ray

`bench/micro.py` measures twelve everyday operations as rates a second. Our limit for each is a multiple of Ray's rate:
30 times for three of them, as much as Ray's for a large object, and 10 times for the rest. The decisions behind the
gains are [spin-before-sleep](../spin-before-sleep.md), [shared-memory-files](../shared-memory-files.md),
[submission-queue](../submission-queue.md) and [node-task-table](../node-task-table.md).

## On the same machine as Ray

This is the only comparison in which both systems ran on one machine, of 32 cores. Treadle's figures are medians of
three runs, and Ray 2.61's are from one run. The runs are in [bench/results/micro.json](../../bench/results/micro.json).

| Case | Treadle | Ray | Times Ray | Limit |
|---|---|---|---|---|
| `task_round_trips` | 7,940 | 349 | 22.7 | 10 |
| `tasks_from_one_driver` | 323,928 | 4,726 | 69 | 30 |
| `tasks_from_many_owners` | 588,700 | 11,153 | 53 | 30 |
| `chain_hops` | 10,656 | 380 | 28 | 10 |
| `actor_round_trips` | 8,971 | 849 | 10.6 | 10 |
| `actor_calls` | 425,375 | 3,955 | 108 | 30 |
| `actor_starts` | 835 | 32 | 26 | 10 |
| `small_puts` | 358,887 | 1,588 | 226 | 10 |
| `gets_of_a_ready_object` | 2,181,804 | 44,881 | 49 | 10 |
| `waits_one_at_a_time` | 14,983 | 843 | 17.8 | 10 |
| `large_put_and_read_mib` | 3,994 | 2,149 | 1.9 | 1 |
| `cold_starts` | 7.65 | 0.31 | 24.7 | 10 |

Every limit is met. The narrowest is `actor_round_trips`, which was 9.9 times Ray's rate in the worst of the three runs.

## Earlier runs, and a correction

The two tables below first compared Treadle with rates that Ray had reached earlier, on another machine of the same
size. Ray's round trips were about half as fast on that machine, so **those multiples were inflated**, by about two
times for round trips and waits. The last column keeps what we first reported. The corrected column divides by Ray's
rates in the table above. It still compares runs from different machines, so use the table above for any claim.

These are medians (ranges) of three runs on an idle machine, after spinning and the reuse of memory files were added.

| Case | Treadle | Times Ray, corrected | As first reported |
|---|---|---|---|
| `task_round_trips` | 8,620 (7,190-9,850) | 24.7 | 50 |
| `tasks_from_one_driver` | 171,000 (169,000-178,000) | 36 | 37 |
| `tasks_from_many_owners` | 378,000 (355,000-398,000) | 34 | 43 |
| `chain_hops` | 8,830 (8,430-9,510) | 23.2 | 37 |
| `actor_round_trips` | 8,900 (7,960-9,400) | 10.5 | 20 |
| `actor_calls` | 259,000 (215,000-292,000) | 65 | 59 |
| `actor_starts` | 832 (819-1,016) | 26 | 22 |
| `small_puts` | 276,000 (271,000-361,000) | 174 | 132 |
| `gets_of_a_ready_object` | 2,870,000 (2,630,000-3,050,000) | 64 | 58 |
| `waits_one_at_a_time` | 12,400 (10,700-12,500) | 14.7 | 32 |
| `large_put_and_read_mib` | 4,040 (3,920-4,130) | 1.9 | 1.9 |
| `cold_starts` | 4 to 7 | 13 or more | 15 or more |

These are three runs each of 3b1a629 and 9ed540a, in turn, on 32 idle cores. The later commit has the submission queue,
the shared-memory arena and the node's new allocator.

| Case | Before | After | Times Ray, corrected | As first reported |
|---|---|---|---|---|
| `tasks_from_one_driver` | 131,000 (122,000-140,000) | 321,000 (296,000-326,000) | 68 | 71 |
| `tasks_from_many_owners` | 368,000 (341,000-400,000) | 520,000 (481,000-553,000) | 47 | 59 |
| `actor_calls` | 213,000 (169,000-239,000) | 397,000 (389,000-421,000) | 100 | 91 |
| `task_round_trips` | 7,590 (7,560-8,810) | 7,860 (7,560-8,210) | 22.5 | 45 |
| `chain_hops` | 9,830 (6,740-10,720) | 8,810 (8,150-9,850) | 23.2 | 37 |
| `actor_round_trips` | 8,100 (7,230-9,160) | 8,960 (8,190-9,370) | 10.5 | 20 |
| `actor_starts` | 771 (664-857) | 902 (897-903) | 28 | 24 |
| `small_puts` | 359,000 (307,000-381,000) | 328,000 (271,000-364,000) | 207 | 157 |
| `gets_of_a_ready_object` | 2,770,000 (2,710,000-2,800,000) | 2,190,000 (1,920,000-2,420,000) | 49 | 44 |
| `waits_one_at_a_time` | 12,800 (10,500-14,000) | 15,100 (14,900-15,700) | 17.9 | 39 |
| `large_put_and_read_mib` | 4,060 (3,860-4,300) | 4,080 (4,000-4,330) | 1.9 | 1.9 |
| `cold_starts` | 7.8 (7.2-9.3) | 8.8 (8.8-9.1) | 28 | 34 |

A `get` of a ready object became a fifth slower, because it now checks the submission queue first. Round trips to an
actor still miss their limit on a crowded machine: one run made 3,670 a second at a load of 51.

## After the split into components

These are the medians and ranges of three alternating runs of release builds on 32 cores, whose host was busy with other
machines. A row marked with \* has two samples from each run. The operations that are not listed were inside the earlier
range, or better.

| | 9abb6fe | 7d5487a |
|---|---|---|
| Main job on 32 nodes, seconds \* | 3.43 (2.63 to 6.66) | 3.09 (2.87 to 3.21) |
| The neighbours' p99 beside it, ms | 48 (41 to 64) | 43 (39 to 82) |
| One node: thousands of tasks a second from one driver | 272 (270 to 272) | 272 (227 to 284) |
| One node: the same from 16 owners | 486 (442 to 489) | 459 (421 to 467) |
| One node: thousands of actor calls a second | 369 (318 to 377) | 310 (290 to 411) |
| 32 nodes: thousands of tasks a second from one driver \* | 207 (191 to 219) | 221 (169 to 273) |
| 32 nodes: the same from 16 owners \* | 1,062 (976 to 1,222) | 1,194 (1,096 to 1,256) |
| 32 nodes: thousands of hops of a chain a second | 16.4 (15.5 to 17.3) | 14.8 (11.3 to 16.3) |
| 32 nodes: the `tree` shape, seconds | 0.43 (0.38 to 0.43) | 0.48 (0.45 to 0.57) |
| 32 nodes: the `streams` shape, seconds | 0.60 (0.54 to 0.62) | 0.70 (0.65 to 0.77) |
| 32 nodes: the `iterations` shape, seconds | 2.44 (2.20 to 2.58) | 2.69 (2.40 to 2.78) |

An earlier comparison, on a quieter host, also found `tree`, `streams` and `iterations` slower, by 31%, 15% and 8%. We take
those three to be real, and have not found their causes. It did not find actor calls on one node or chains to be slower.
It found a task's round trip about 20% slower, which the comparison above did not.

## Measuring it again

```sh
python bench/micro.py
python bench/micro.py --runtime ray
```
