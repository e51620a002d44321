# The quarter night, on 100 machines

## The questions

One machine cannot answer these, since there the network is nearly free, all nodes share a disk, and a fresh page is cheap.

1. What is the quarter night's floor, measured and not estimated?
2. What did merged runs and the one memory budget gain by themselves (ce3a812a), and where does a real machine's core then go?
3. What do buckets, kept pages and the new paths for reads and outputs gain, against d757a03a in turn?

Three machines first try the scripts. 100 is the smallest cluster with the heavy night's load on each machine that also uses the grid.

## The runs

Each row is one run, with a release build, fresh seeds and default settings. Each letter is another set of 100 one-core machines of 4 GiB, and sets differ
enough to hide a gain: compare rows only within a letter. Every job that ended had the right digest. "Over" means that the timetable ended the run first.
The night is by the outside clock, and the other times are the jobs' own. The summaries are in `bench/night/results/100x1-COMMIT`.

| Set | Commit | What is new | The night; its floor | Slowest small job | Sent, over the data | Small tasks' p99, ms | Slowest of ten equal jobs | Mean of `mixed` | Alone: first; later |
|---|---|---|---|---|---|---|---|---|---|
| A | ce3a812a | Merged runs, one memory budget | Over 220; 51.7 | 46 | 1.87 | 560 | Over 32 | 12.1 | 6.0; 4.0 to 4.8 |
| B | c0ec7bfd | Stage maps, deposits, a warm store | Over 150 | 72 | 1.05 | 477 | Over 26 | Unfinished | 7.4; 3.4 to 3.6 |
| C | 654ad571 | One home for a job's tasks and data, spills without copies, fewer packets | Over 160 | 28 | 1.02 | 288 | 18.7 | 8.4 | 5.4; 3.5 to 4.3 |
| D | 3f197503 | Stragglers rest, four results in flight | 115; 48.3 | 27 | 1.02 | 356 | | | |
| D | The same, with eight in flight | | 125; 48.3 | 28 | 1.04 | 582 | | | |
| E | 8bc5dfaf | Nodes are lent after the last map, and the testers' fixes | **107; 44.4** | 27 | 1.02 | 216 | 14.3 | 5.6 | 5.0; 3.2 to 3.6 |
| E | d757a03a | | 241; 44.4 | 45 | 1.89 | 489 | 22.0 | 6.6 | 3.6; 3.7 to 4.7 |

On E, d757a03a had 15 workers killed for memory and gave up on one healthy node. 8bc5dfaf had neither. Its heartbeat handling passed 100 ms on two hosts, and d757a03a's on one.
**The night is 2.41 times its floor, against a limit of 2.2, and a lone first job has become slower.** The first job of each build on E had new nodes, on machines that had already worked.

## What each run taught

- **The floor** is 37 to 44 s of bare TCP in groups of ten, and 7 s of Python. The estimate of 50 s was good.
- **A: the disk was not the bottleneck.** The cores were full at 60 MiB/s sent, and nearly every byte went twice. A third of the busy time was the machines' network tunnel, which costs by the packet.
- **B: we expected one hop to halve the night, and it did not.** A machine sent only 45 MiB/s. With full cores, the rate was 33 MiB/s for stripes of 40 KB to every node, and about 60 for 400 KB to ten.
  So a lone main job keeps the grid: 4.9 s for its first run against 7.4, and a p99 of 87 ms beside it against 580. Least remaining work first left 7 of `mixed`'s 20 jobs unfinished, against 5.
  Equal jobs had a long tail, in which some machines had received twice the mean.
- **C: two machines held up the other 98.** Their hosts took 55% of their time, yet they still ran maps and received nearly a full share. Every commit waits for its slowest stripe, so the whole cluster's
  idle time swung between 5 and 45% in step.
- **D: the cores are full while maps run.** Eight results in flight were no better than four. Nothing shows that D or E had a machine as slow as C's two, so **the cure for stragglers is unproved on real machines**,
  and the model says that it is partial ([stage maps](../stage-maps.md)).

## What is left

On E the maps end at about 92 s, with under 5% idle from second 24. The last 19 s are a third to four fifths idle, and the first 24 s about 15%. The hosts take a quarter of each busy core.
At 400 machines a large stage would link every node to every other, with stripes a quarter the size for the middle jobs. That has not been run, even in the model.
Small tasks are late while the node's main thread waits for the core. A higher priority for it helped on one machine, and has not been tried here.

One restart cost 150 s, because a host rejoined the old cluster before its first node had ended. Wait between `down` and `up`.
