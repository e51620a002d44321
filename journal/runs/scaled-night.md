# The night, scaled to one machine

`bench/night/scaled.py` runs the quarter night's twelve jobs and its small tasks. Each machine is a network namespace with one core, a control group of 256 MiB, its own copy
of the program and no privileges. All share one disk, and other work shared the 32 cores. The builds are `quick` ones.

## Heartbeats, on 24 machines

The jobs have 10.7 GB, stored twice, and the machines 6.4 GB of memory. Every digest was right, and nobody was suspected or given up on.
"The cores' own delay" is the worst that an idle process saw on any of them.

| Build | Load, before and after | The cores' own delay, ms | The worst node's p99 in any 10 s, ms | Heartbeats over 100 ms | The heartbeat threads' faults to the disk |
|---|---|---|---|---|---|
| c0764ce8 | 60, 98 | 12 | Under 500 | 17 of 25,037 | 3 |
| c0764ce8 | 84, 114 | 20 | Under 1,000 | 23 of 24,272 | 3 |
| [Spills wait for the disk](../bugs/heartbeats-waited-for-the-disk.md) | 21, 78 | 25 | Under 25 | 0 of 29,310 | 0 |
| The same | 84, 116 | 20 | Under 25 | 0 of 26,687 | 0 |
| The same | 107, 181 | 26 | Under 25 | 0 of 43,131 | 0 |

**That this was the cause [on 400 machines](heavy-night.md) is not shown.** There 477 of 5.9 million heartbeats were late, on 18 hosts. On 11 hosts an idle process also stood
still for over 100 ms, and the hypervisor took up to 64% of a core. The records do not say whether those were among the 18. This machine has the first version
of control groups, which puts no bound on a group's unwritten pages, so the stall is easier to reach here.
