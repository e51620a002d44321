# Log: each interface, on small and large inputs

`python bench/interfaces.py` ran on four cores of a machine whose load was 80 to 180, with release builds and compiled bytecode. Every answer was checked.
**Single runs differed twofold, so a gap of under a third means nothing here.** The gaps below were confirmed by CPU time or by a profile, unless they say otherwise.

## What it found

| Gap | Cause | Outcome |
|---|---|---|
| `shutdown()` took 1.03 s on up to four cores, and 0.03 s on more | [The node waited for its own empty job](../bugs/small-node-took-a-second-to-exit.md) | Fixed: 0.04 s |
| A chunk of a `Pool` took 1.1 to 2.7 times the CPU time of 0.1.0 | The snapshot's picklers, and a `put` for each chunk | Mostly fixed for plain data: see below |
| `imap` takes about 0.3 ms an item, against 0.04 in the standard library | It reads its input only as results are asked for, so each item is a round trip | Left. `chunksize` avoids it. |
| `Pool()` takes about 0.2 s more CPU time than in 0.1.0, in this script | The snapshot pickles every global that the script's functions name, and here those lead to all the cases | Left |
| A call with options of its own takes 1.3 times as long as in 0.1.0 | A template has more to prepare | The function is now inspected once, which was a sixth of the profile. The table includes that. |
| A `Queue` takes 1.15 to 1.35 times the CPU time of 0.1.0 | Not profiled | Left |
| Pickling a result of many Python objects takes 3 to 10 times as long as plain pickle, as in 0.1.0. Some such values are no faster than on Ray. | A result's bytes must be repeatable, which takes Python code for each object: 6.2 µs for a dataclass against 0.8. A `put` takes 1.2. | Left. It is the largest gap that remains. |
| Modin's first frame takes 2.0 s against 0.6, if Ray's wheel is installed too. Its large input was slower as well. | Modin then imports Ray Data, which 0.1.0 did not offer. The large input was not profiled. | Left |
| A task that gets small results one at a time takes 0.1 ms for each | Probably a round trip to their owner, since they were pending when the list was sent | Left. One `get`, `*refs` or a stream avoids it. |
| Each command takes about 0.1 s | Its script imports the package before it runs the native program | Left |

Two cases are superlinear, and were in 0.1.0. A loop of `wait` for one ref is given, and returns, the whole list each time. `dask_delayed` is quadratic in Dask's own `cull`.
Large dicts and sets take 12 to 14 times as long for 8 times the items, probably from cache misses.

## Plain data in a pool

Builtin numbers, strings and containers name no definition, so they now travel as one plain pickle. A function that travels by name needs no `put`. These are microseconds of CPU time for each chunk
of one integer, in all processes together. Each is the best of three, in two rounds.

| | 0.1.0 | Before | After |
|---|---|---|---|
| `apply_async` | 298, 252 | 364, 472 | 197, 200 |
| `map` | 225, 135 | 257, 359 | 174, 217 |
| `imap_unordered` | 410, 412 | 701, 642 | 556, 490 |

## Milliseconds for each case

*Now* is 9677b56d with these fixes and [those to a small task](../small-task-cost.md), except for Modin and on three nodes, where it is 9677b56d. Treadle's figures on one node are the best of four runs in turn
(one or two for Modin, and one of 0.1.0's `shuffle_lists`). Without that case, large inputs take 1.06 times as long as in 0.1.0, by the geometric mean. The others are mostly single runs. Ray 2.61 ran only up to an eighth of the large input, which often includes starting its workers.
Three nodes of two CPUs ran half of the large input. A blank is a feature that is missing or a size that was not run, except that Ray's joblib did not finish in 60 s. A shuffle's size is its pieces.

| Case | Sizes | Small: 0.1.0 | Now | Ray | An eighth: now | Ray | Large: 0.1.0 | Now | Three nodes: 0.1.0 | Now |
|---|---|---|---|---|---|---|---|---|---|---|
| `tasks` | 10; 100,000 | 1.1 | 1.8 | 20 | 58 | 8,186 | 420 | 361 | 248 | 312 |
| `tasks_with_keywords` | 10; 40,000 | 2 | 2 | 19 | 136 | 3,535 | 832 | 989 | 510 | 567 |
| `tasks_with_own_options` | 10; 16,000 | 1.2 | 2 | 17 | 76 | 1,406 | 281 | 360 | 343 | 417 |
| `tasks_of_new_functions` | 10; 4,000 | 2.7 | 3.1 | 37 | 84 | 1,583 | 554 | 680 | 316 | 539 |
| `tasks_that_raise` | 10; 4,000 | 2.8 | 3 | 25 | 43 | 566 | 165 | 214 | 133 | 162 |
| `tasks_from_threads` | 8; 8,000 | 3.5 | 11 | 33 | 158 | 1,285 | 695 | 558 | 397 | 387 |
| `tasks_awaited` | 10; 24,000 | 1.6 | 2.8 | 21 | 40 | 2,344 | 265 | 333 | 265 | 243 |
| `tasks_chained` | 10; 4,000 | 1.3 | 1.1 | 32 | 27 | 965 | 234 | 244 | 269 | 201 |
| `tasks_nested` | 4; 128 | 5 | 5.4 | 36 | 43 | | 102 | 112 | 223 | 150 |
| `tasks_that_return_refs` | 10; 8,000 | 5 | 7.8 | 114 | 72 | 4,166 | 210 | 230 | 205 | 186 |
| `actor_sync` | 10; 40,000 | 0.53 | 0.68 | 5.6 | 23 | 1,296 | 166 | 129 | 86 | 108 |
| `actor_async` | 10; 24,000 | 1.2 | 1.9 | 17 | 71 | 1,995 | 419 | 456 | 317 | 347 |
| `actor_threaded` | 10; 24,000 | 8.2 | 7.4 | 7.5 | 56 | 580 | 468 | 317 | 218 | 275 |
| `actor_starts` | 1; 64 | 38 | 41 | 154 | 82 | 416 | 634 | 590 | 393 | 384 |
| `actor_passed_to_tasks` | 10; 4,000 | 7.8 | 10 | 45 | 214 | 4,185 | 730 | 734 | 447 | 512 |
| `actor_by_name` | 10; 2,000 | 2 | 3.1 | 16 | 51 | 312 | 194 | 320 | 348 | 342 |
| `generator` | 10; 24,000 | 0.58 | 0.65 | 15 | 18 | 701 | 80 | 93 | 75 | 50 |
| `generator_of_1_mib` | 2; 800 | 5.9 | 4.3 | 23 | 180 | 641 | 1,922 | 1,639 | 847 | 963 |
| `generator_of_actor` | 10; 24,000 | 0.95 | 0.79 | 6.9 | 13 | 240 | 83 | 93 | 57 | 58 |
| `generator_async` | 10; 16,000 | 1.4 | 1.2 | 11 | 9.8 | 787 | 79 | 73 | 57 | 53 |
| `groups_made_and_removed` | 1; 200 | | 0.11 | 5.6 | 1.8 | 601 | | 12 | | |
| `group_tasks` | 10; 24,000 | | 1.3 | 26 | 19 | 3,116 | | 147 | | 99 |
| `pool_map` | 10; 400,000 | 1.6 | 1.9 | 83 | 15 | 213 | 85 | 103 | 50 | 75 |
| `pool_imap` | 10; 8,000 | 4.4 | 4.1 | 101 | 562 | 1,558 | 2,971 | 3,056 | 2,470 | 3,984 |
| `pool_apply` | 10; 4,000 | 3.4 | 4.2 | 96 | 114 | 425 | 858 | 924 | 686 | 998 |
| `executor` | 10; 16,000 | 2.9 | 2.6 | | 161 | | 1,724 | 1,334 | 1,052 | 921 |
| `actor_pool` | 10; 8,000 | 1.3 | 1.8 | 12 | 63 | 534 | 487 | 363 | 548 | 426 |
| `queue_in_driver` | 10; 2,400 | 8.6 | 13 | 58 | 234 | 1,600 | 1,484 | 2,076 | 1,659 | 1,685 |
| `queue_between_tasks` | 10; 2,400 | 20 | 22 | 75 | 288 | 991 | 1,515 | 1,729 | 1,078 | 1,276 |
| `joblib_calls` | 10; 40,000 | 12 | 12 | | 52 | | 223 | 300 | 221 | 213 |
| `dask_delayed` | 10; 4,000 | 4 | 5.8 | 46 | 81 | 740 | 1,197 | 1,489 | 484 | 763 |
| `dask_array` | 2; 128 | 57 | 42 | 405 | 130 | 754 | 1,491 | 1,099 | 753 | 572 |
| `dask_frame` | 1,000; 4,000,000 | 24 | 28 | 163 | 979 | 4,085 | 1,076 | 760 | 487 | 638 |
| `value_bytes` | 10; 268,435,456 | 0.68 | 0.73 | 11 | 94 | 131 | 678 | 868 | 777 | 770 |
| `value_str` | 10; 67,108,864 | 0.5 | 0.83 | 11 | 113 | 228 | 904 | 1,011 | 873 | 564 |
| `value_array` | 10; 33,554,432 | 0.8 | 0.72 | 14 | 57 | 46 | 299 | 342 | 682 | 503 |
| `value_strided_array` | 10; 16,777,216 | 0.99 | 0.84 | 13 | 67 | 119 | 475 | 489 | 392 | 693 |
| `value_list_of_ints` | 10; 2,000,000 | 0.49 | 0.45 | 12 | 64 | 60 | 443 | 582 | 286 | 426 |
| `value_list_of_arrays` | 10; 80,000 | 1.1 | 1.4 | 14 | 233 | 341 | 2,975 | 3,338 | 1,130 | 1,344 |
| `value_dict_of_strs` | 10; 400,000 | 0.56 | 0.69 | 11 | 79 | 127 | 1,111 | 1,090 | 750 | 672 |
| `value_set_of_strs` | 10; 400,000 | 0.61 | 1 | 12 | 85 | 89 | 1,186 | 1,216 | 566 | 496 |
| `value_set_of_tuples` | 10; 200,000 | 0.92 | 0.81 | 11 | 138 | 172 | 1,854 | 1,583 | 947 | 847 |
| `value_list_of_sets` | 10; 100,000 | 0.9 | 1.2 | 17 | 120 | 123 | 994 | 1,124 | 583 | 525 |
| `value_dataclasses` | 10; 100,000 | 0.99 | 0.63 | 15 | 132 | 309 | 1,521 | 1,242 | 509 | 949 |
| `value_pandas` | 10; 4,000,000 | 1.5 | 1.5 | 15 | 39 | 79 | 146 | 171 | 617 | 888 |
| `value_arrow` | 10; 4,000,000 | 0.64 | 1.1 | 13 | 53 | 95 | 125 | 155 | 254 | 232 |
| `value_polars` | 10; 4,000,000 | 1 | 1.1 | 14 | 50 | 283 | 301 | 305 | 259 | 818 |
| `puts_of_100_bytes` | 10; 24,000 | 0.02 | 0.02 | 9.4 | 5.5 | 1,914 | 55 | 47 | 29 | 37 |
| `puts_of_30_kib` | 10; 8,000 | 0.22 | 0.19 | 8.9 | 22 | 768 | 178 | 205 | 76 | 114 |
| `puts_of_300_kib` | 10; 1,600 | 1.1 | 1.2 | 15 | 49 | 254 | 375 | 382 | 606 | 602 |
| `puts_of_5_mib` | 2; 96 | 13 | 12 | 10 | 72 | | 764 | 668 | 1,027 | 1,059 |
| `wait_for_one` | 10; 8,000 | 0.82 | 0.99 | 22 | 14 | 726 | 349 | 313 | 103 | 156 |
| `wait_for_100` | 10; 40,000 | 1.4 | 1.6 | 19 | 33 | 2,910 | 272 | 305 | 189 | 168 |
| `wait_for_all` | 10; 40,000 | 1.1 | 1.6 | 21 | 41 | 3,663 | 156 | 215 | 146 | 192 |
| `wait_in_a_window` | 10; 16,000 | 1.3 | 1.3 | 26 | 35 | 1,612 | 179 | 247 | 273 | 107 |
| `as_completed` | 10; 40,000 | 1.2 | 1.1 | | 33 | | 165 | 230 | 83 | 181 |
| `inputs_as_arguments` | 10; 24,000 | 1.8 | 2.5 | 37 | 59 | 2,278 | 489 | 477 | 285 | 256 |
| `inputs_as_stream` | 10; 24,000 | | 2 | | 65 | | | 426 | | 274 |
| `inputs_as_list` | 10; 24,000 | 3.4 | 3.1 | 34 | 225 | 3,236 | 1,941 | 2,698 | 2,806 | 1,912 |
| `shuffle_even` | 25; 490,000 | 1.7 | 1.6 | 35 | 152 | 2,993 | 661 | 604 | 467 | 501 |
| `shuffle_ragged` | 25; 490,000 | 1.1 | 2 | 45 | 147 | 2,971 | 651 | 693 | 509 | 490 |
| `shuffle_sparse` | 25; 490,000 | 2.6 | 2.1 | 66 | 84 | 2,268 | 318 | 582 | 322 | 370 |
| `shuffle_barrier` | 25; 490,000 | 1.6 | 1.9 | 44 | 114 | 2,707 | 768 | 728 | 498 | 442 |
| `shuffle_chained` | 25; 250,000 | 3.6 | 3.6 | 51 | 174 | 4,580 | 1,124 | 1,013 | 755 | 719 |
| `shuffle_lists` | 25; 490,000 | 3.8 | 3.5 | 37 | 188 | 9,307 | 35,117 | 939 | | |
| `shuffle_streams` | 25; 490,000 | | 3.2 | | 152 | | | 779 | | 416 |
| `shuffle_puts` | 25; 90,000 | 3 | 3.4 | 82 | 48 | 7,465 | 309 | 290 | 173 | 176 |
| `shuffle_yields` | 25; 40,000 | 2.5 | 2.5 | | 57 | | 278 | 309 | 161 | 178 |
| `shuffle_nested` | 1; 24 | 24 | 24 | 734 | 132 | | 580 | 619 | 624 | 600 |
| `tables_pyarrow` | 25; 250,000 | | 7 | | 111 | | | 383 | | 218 |
| `tables_polars` | 25; 250,000 | | 8.6 | | 92 | | | 293 | | 258 |
| `tables_pandas` | 25; 250,000 | | 15 | | 212 | | | 669 | | 509 |
| `modin_frame` | 1,000; 4,000,000 | 61 | 104 | 853 | 280 | | 916 | 1,308 | | |

These are single runs of the commands on two nodes, and then of a remote driver (`--nodes 1 --remote --shrink 2`).

| Case | Sizes | Small: 0.1.0 | 9677b56d | Large: 0.1.0 | 9677b56d |
|---|---|---|---|---|---|
| `command_submit_lines` | 1; 400,000 | 317 | 292 | 1,857 | 2,008 |
| `command_submit_files` | 1; 4,000 | 722 | 653 | 2,100 | 1,890 |
| `command_python_that_prints` | 1; 80,000 | 139 | 137 | 256 | 357 |
| `command_status` | 1; 80,000 | 95 | 124 | 130 | 123 |
| `command_jobs` | 1; 80,000 | 101 | 77 | 114 | 106 |
| `command_logs` | 1; 80,000 | 90 | 103 | 104 | 106 |
| `tasks_chained` | 10; 2,000 | 3.8 | 2.5 | 245 | 288 |
| `actor_sync` | 10; 20,000 | 0.86 | 1.1 | 93 | 107 |
| `generator_of_1_mib` | 2; 400 | 10 | 9.9 | 1,331 | 1,405 |
| `value_bytes` | 10; 134,217,728 | 1.3 | 1.1 | 804 | 955 |
| `value_array` | 10; 16,777,216 | 1.3 | 1.1 | 702 | 603 |
| `puts_of_100_bytes` | 10; 12,000 | 0.03 | 0.03 | 27 | 40 |
| `puts_of_30_kib` | 10; 4,000 | 0.25 | 0.21 | 119 | 110 |
| `puts_of_300_kib` | 10; 800 | 11 | 12 | 889 | 798 |
| `puts_of_5_mib` | 2; 48 | 66 | 76 | 1,601 | 1,657 |
| `wait_for_all` | 10; 20,000 | 1.9 | 2.5 | 144 | 155 |
| `shuffle_ragged` | 25; 245,000 | 2 | 3.9 | 414 | 722 |

## Two limits that are still missed

**Small graphs.** `bench/small_graphs.py --nodes 1 --seconds 20` gave a worst graph of 1.00 s. It was 1.70 s beside twenty shuffles of 40 ms tasks, and 2.37 s beside tasks of 2 s. The limit is 1 s, and the scheduler was not changed.
Among 24 users, a graph's 0.31 CPU seconds would take 1.9 s at its fair share, so the second can be met only by taking more from the others. In the third, each analyst's worst graph is the first, and the medians are 0.62 to 0.76 s.
[Nothing tells a first call that will be short from a long one](../user-shares.md), so a bound there needs preemption.

**The main job on one node.** At 1,400 by 1,400 on eight cores, the workers had 69% of the profile's samples, the node 26% and the driver 5%. By their symbols, 40 to 45% were the job's own code, 12% the store's fresh pages,
11% copying and 3% checksums. So CPU time alone is 2.2 to 2.5 times the floor, against a limit of 2.5 for the clock. The clock also includes the start of the zygote, which is 70 to 90 ms longer without compiled bytecode. Nothing was changed.
