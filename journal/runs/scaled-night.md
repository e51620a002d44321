# The night, scaled to one machine

`bench/night/scaled.py` runs the quarter night's twelve jobs and its small tasks. Each machine is a network namespace with one core, a control group of 256 MiB, its own copy
of the program and no privileges. All share one disk, and other work shared the 32 cores. The builds are `quick` ones.

## Heartbeats, on 24 machines

The jobs have 10.7 GB, stored twice, and the machines 6.4 GB of memory. Every job that ended had the right digest, and nobody was suspected or given up on.
"The cores' own delay" is the worst that an idle process saw on any of them.

| Build | Load, before and after | The cores' own delay, ms | The worst node's p99 in any 10 s, ms | Heartbeats over 100 ms | The heartbeat threads' faults to the disk |
|---|---|---|---|---|---|
| c0764ce8 | 60, 98 | 12 | Under 500 | 17 of 25,037 | 3 |
| c0764ce8 | 84, 114 | 20 | Under 1,000 | 23 of 24,272 | 3 |
| [Spills wait for the disk](../bugs/heartbeats-waited-for-the-disk.md) | 21, 78 | 25 | Under 25 | 0 of 29,310 | 0 |
| The same | 84, 116 | 20 | Under 25 | 0 of 26,687 | 0 |
| The same | 107, 181 | 26 | Under 25 | 0 of 43,131 | 0 |
| The same, and each node has a copy of its code | 26, 88 | 16 | Under 25 | 0 of 26,875 | 0 |
| The same, with 272 MiB, which is now the default | 21, 70 | 16 | Under 10 | 0 of 30,286 | 0 |

In the last row but one **a job failed with `OutOfMemoryError`:** its hot reducer needs half of a machine, and the copy takes 14 MiB that used to be evicted for it.
A sampler also saw one heartbeat thread wait 0.1 s for a fresh page there, although no heartbeat was late. That thread still allocates.

**That this was the cause [on 400 machines](heavy-night.md) is not shown.** There 477 of 5.9 million heartbeats were late, on 18 hosts. On 11 hosts an idle process also stood
still for over 100 ms, and the hypervisor took up to 64% of a core. The records do not say whether those were among the 18. This machine has the first version
of control groups, which puts no bound on a group's unwritten pages, so the stall is easier to reach here.

## A tenth of 100 machines vanish

The machines share 24 cores. Ten vanish with their disks, and are replaced 30 s later. The largest job's driver is killed at the same moment, and resumed.
39 analysts send small tasks throughout. Each row is one run. The stores have 40% of the memory, and the data is stored twice.

| Memory, MiB | Data, GB | Jobs running at the wave | Load, before and after | Right | The night, s | Heartbeats over 100 ms | Times given up on | Small tasks missed |
|---|---|---|---|---|---|---|---|---|
| 192, with code that could be evicted | 12 | 6 | 98, 1,153 | **9 of 12** | Over 240 | 14,972 of 1.8 million, and 262,384 unanswered | 4,800 | 17 of 93,676 |
| 320 | 9.1 | 4 | 226, 271 | 12 of 12 | 26 | 0 of 238,466 | 900 | 0 of 15,530 |
| 320 | 12.1 | 12 | 22, 294 | 12 of 12 | 54 | 0 of 396,794 | 986 | 0 of 21,021 |

The ten lost machines explain up to 1,000 of those verdicts, one from each survivor and replacement. The cores' own delay was 47, 19 and 19 ms.
In the rows that finished, the two copies are larger than the stores, but smaller than all the memory.

In the first row a node and its idle workers left almost nothing for tasks. Two jobs failed with `OutOfMemoryError`, the third had not ended, and the kernel killed 56 processes.
That led to the copy of the code, but **that row was not run again.** The real machines' collapse, of a driver with 100 million objects, is beyond this scale.
