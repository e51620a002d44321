# The heavy night, on 400 machines

## The questions

100 machines have the heavy night's load on each machine, but not its shape. On 400, a large stage links every node to every other, its stripes are a quarter
to a half of the size, and one driver handles 100 million objects on one core.

1. Does the heavy night finish, how far is it from its floor, and where do the cores and the idle time go?
2. Is the equal night within twice its floor?
3. What does a wave that takes a tenth of the machines cost, with and without the largest job's driver? This is tried on 100 first. One machine cannot
   answer it, because repairs there cost no network, and all nodes share a disk.

## The runs

Each letter is another set of 400 one-core machines of 4 GiB, and each figure is one run of a release build, with fresh seeds and default settings. The builds also logged their homes.
B and D had the fastest processors, which sent about a fifth more than E's. The timetable ended the runs that say "over". [Wide stages](../wide-stages.md) has the changes.

| Set | Commit | What is new | The heavy night, s | Its slowest small job | Suspicions; give-ups | Small tasks' p99, ms | The equal night, s |
|---|---|---|---|---|---|---|---|
| A | d72fe1cf | | Over 200, with a third of the data sent | Over 200 | 262,131; 25,298 | 26,802 | Over 35 |
| B | b7e08c00 | Paced heartbeats, shares by size | Over 160 | 87 | 12,793; 267 | 3,750 | 24.2 |
| C | ed28191b | The grid beyond 128 nodes, steady homes | Over 165, and a job failed | 118 | 15,233; 2,370 | 3,238 | Over 28 |
| D | 92f1e00a | Maps keep to their homes | Over 180, with 13 kills for memory | 63 | 458; 47 | 606 | |
| E | 1809c128 | [Stragglers](../stragglers.md), a spared driver, early stripes on the grid | Over 185 | 75 | 122; 0 | 462 | **22.3** |
| E | ec665d37 | Hot readers apart | **185** | 58 | 78; 0 | 402 | |

**The night is 3.1 times its floor, against a limit of 2.2.** E's floor is 60 s: the median machine exchanged its share in 49.5 s, and ran its Python in 10.9. That exchange was not whole, since
134 of 3,600 links needed over 56 s. All 41 digests of the last row were right, and so were the equal night's 40 on E. The earlier rows' digests were not checked.
That night sent 1.47 times its data, and nothing was killed. The job that started midway took 25 s. Heartbeat handling passed 100 ms on 18 hosts.

### Where the 185 s go

| Seconds | What runs | Idle |
|---|---|---|
| 0 to 25 | The small jobs | 13% |
| 25 to 80 | The middle jobs' maps, at 55 MiB/s for each machine | 6% |
| 80 to 96 | Their reducers, which keep their nodes from the largest job | 28% |
| 96 to 125 | The largest job's maps | 13% |
| 125 to 168 | Its reducers, and so the second hop | 22% |
| 168 to 185 | A few hot reducers. Each fetches 1.9 GB while its node also serves the others | 80% |

The last row could go if a hot reader's node served less, or its fetches went first. The third could go if a job that reads lent each node as soon as its readers there had ended.
Together that is about 20 s. The rest needs fewer packets for each byte, or one hop for the largest job.

### The stormy night

**It has not yet finished at either size,** but only [scaled down, on one machine](scaled-night.md).

| Machines | Commit | The wave | What happened |
|---|---|---|---|
| 100 | d4ff057e | At 60 s | The second life adopted 1,287 of 1,415 maps. Two large jobs were unfinished at 200 s: when the replacements joined, every node [verified its whole store](../waves.md) at full speed. That has been fixed. |
| 400 (E) | ec665d37 | At 100 s | The second life adopted 3,346 of 3,657 maps, and had made the rest by about 160 s. Then [its driver was saturated](../bugs/one-miss-made-every-reader-scan-its-inputs.md) until the run ended at 350 s. The other 40 jobs were right, the slowest in 284 s. |

So 8.5% of the finished maps ran again, where the limit for a lost driver alone is 5%. A map that has lost both copies of one stripe is not adopted.
After the wave on E, the idle machines read 50 to 110 MiB/s until the end, probably to verify their stores for the joiners.

### On 100 machines

We did not get a clean figure for the quarter night with these builds. On a slow set, f171fa61's was unfinished at 135 s, after a `mixed` that had left three jobs unfinished.
No earlier build ran on those hosts, so **a loss at that size is not ruled out.** The model shows none for `mixed`: 7.2, 9.1 and 7.7 s against 7.5, 9.1 and 8.2.
