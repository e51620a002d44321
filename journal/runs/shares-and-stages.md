# Testing shares by user, futures and stage maps

A tester who wrote none of them tried these on real processes, just before b543e822. The machine was very busy (load 130 to 180),
and each figure is a single run unless it says otherwise. The resting of stragglers (b543e822, 2aebbc26) was read, but not provoked.

## What broke

- [A busy job's short tasks waited for their ration](../bugs/a-busy-jobs-short-tasks-waited-for-their-ration.md).
- [A slow caller was told that its drain had failed](../bugs/a-slow-caller-was-told-that-its-drain-had-failed.md).

## Shares

This is `bench/user_shares.py`, for pairs of tasks of 20 and 400 ms. The runs after the first fix also have tasks of 40 to 60 ms.

| Nodes, and the CPUs of each | Tasks | Before the fix | After |
|---|---|---|---|
| 4 of 1 | sleep | 0.45 to 0.50 | 0.41 to 0.51 |
| 8 of 1 | sleep | 0.45 to 0.50 | 0.42 to 0.49 |
| 24 of 1 | sleep | 0.49 to 0.53 | 0.49 to 0.52 |
| 8 of 4 | sleep | 0.48 to 0.52 | |
| 1 of 2 | sleep | | 0.43 to 0.57 |
| 1 of 2 | compute | | 0.41 to 0.48 |
| 4 of 1 | compute | | 0.49 to 0.52 |

Two jobs of priority 100 flooded a node of four CPUs. Six others each ran one kind of work: tasks of one CPU, of a quarter, of all four,
or of a GPU and two CPUs, a nested tree, and actors of two CPUs. As another user at priority 0.01, and as the same user at 100, each
request took at most 2.3 s. As the same user at 0.01, each got one or two requests through, and no more in 40 s. That is what a weight of one in
ten thousand asks for, and the lead's bound of 600 CPU seconds should end it. We did not wait for that.

## Futures

Five threads waited on each of 3,000 futures, by `result`, `exception`, short timeouts, `wait` and `as_completed`, while another settled or
cancelled them, with a switch interval of a microsecond. No wake-up was lost. Nor did callbacks hang that waited across the two pools, in both directions.

## Stages

Each stage had 64 maps and 24 ragged pieces, some empty, with a hot index that changed halfway. Machines were network namespaces, by default
with one, three and two nodes. Every byte was checked, and every case was right.

| Case | Fault |
|---|---|
| Maps with `max_retries=0`, also on machines of one and four nodes | The largest machine lost power once the maps were saved. So two copies were on two machines. |
| Reruns under another striping | Five of six nodes were killed in mid-stage, and three new ones joined. |
| A partition | The largest machine was cut off for 25 s in mid-stage. The stage was read again afterwards. |
| A join and three drains in mid-stage | Another machine then lost power. |
| Stages owned by three tasks and an actor, and a stage of actor calls | A node was paused for 3 s, and its machine later lost power. |
| Three stages at once, on four machines | One node had a store and a disk of 16 MiB each. |

## Other shapes

These are CPU seconds on four nodes, for two runs in turn with ce3a812a. The clock varied by a factor of two between runs of one build.

| Shape | Before | Now |
|---|---|---|
| The main job | 51, 58 | 49, 58 |
| `join` | 9.3, 12.5 | 9.3, 12.2 |
| `adaptive` | 3.3, 4.8 | 2.9, 4.7 |
| `tree` | 3.6, 3.2 | 4.1, 3.4 |
| `hot_keys` | 9.9, 5.6 | 6.9, 6.4 |
| `iterations` | 13.8, 16.4 | 14.4, 15.4 |
| `uneven`, on new nodes | 0.7, 0.7 | 0.7, 0.7 |
| `uneven`, some seconds after the main job | 0.7, 0.8 | 4.1, 4.9 |

The last row is probably the stores giving their memory back. In a run of its own, both builds did so once, about 7 s after a shuffle of 1,200 by 1,200,
and were idle otherwise. That took 1.3 CPU seconds before, and 2.6 now.

A shuffle of 500 by 500 on eight nodes took 1.6 and 1.8 s before, and 1.4 and 1.9 s now. With `--barrier` those are 0.9, 1.3 and 1.0, 1.2, and with
`--form puts` 1.1, 1.8 and 1.6, 2.1. Over each run's own floor, the last were 3.8, 3.4 and 3.4, 2.8.

## The tests that were changed

| Test | Verdict |
|---|---|
| The lockstep scenarios, the oracle's tests and the staged faults | As strict. Only names and constructors changed, and none was deleted. |
| `the_first_seeds_take_the_bulk_paths` | Stricter, but it does not demand that any seed maps a stage. |
| Four tests of batches of jobs, and two of keeping a row | Rightly deleted with their rules. The new rules have tests of their own. |
| `each_node_is_told_once_of_each_change_of_the_set` | Renamed with its subject. |
