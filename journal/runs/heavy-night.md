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

**That night was 3.1 times its floor, against a limit of 2.2.** E's floor is 60 s: the median machine exchanged its share in 49.5 s, and ran its Python in 10.9. That exchange was not whole, since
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

**With these builds it finished at neither size.**

| Machines | Commit | The wave | What happened |
|---|---|---|---|
| 100 | d4ff057e | At 60 s | The second life adopted 1,287 of 1,415 maps. Two large jobs were unfinished at 200 s: when the replacements joined, every node [verified its whole store](../waves.md) at full speed. That has been fixed. |
| 400 (E) | ec665d37 | At 100 s | The second life adopted 3,346 of 3,657 maps, and had made the rest by about 160 s. Then [its driver was saturated](../bugs/one-miss-made-every-reader-scan-its-inputs.md) until the run ended at 350 s. The other 40 jobs were right, the slowest in 284 s. |

So 8.5% of the finished maps ran again, where the limit for a lost driver alone is 5%. A map that has lost both copies of one stripe is not adopted.
After the wave on E, the idle machines read 50 to 110 MiB/s until the end, probably to verify their stores for the joiners.

### On 100 machines

We did not get a clean figure for the quarter night with these builds. On a slow set, f171fa61's was unfinished at 135 s, after a `mixed` that had left three jobs unfinished.
No earlier build ran on those hosts, so **a loss at that size is not ruled out.** The model shows none for `mixed`: 7.2, 9.1 and 7.7 s against 7.5, 9.1 and 8.2.

## The next questions

4. Have the changes for 400 machines cost anything on 100? Only the same hosts can tell, so d72fe1cf and 9677b56d run in turn there.
5. Does the stormy night finish now, on 100 and then on 400?
6. The last 17 s were a few hot readers on the slowest machines. Does it help to place readers by each node's speed? One machine has no slow cores to show it.
7. What breaks on 1,000 machines, in the heavy night, in the storms, and with four nodes on each?
8. Does one node feed eight cores over a real network as well as eight nodes do? Twelve machines of eight cores answer that.
9. With 99 sinks a node sends 17 small packets for each stripe, and two thirds of the bytes that it sends to 10. Is that BBR's pacing? Loopback has too short a round trip to show it.
11. Does the faster driver bring the stormy night within 1.6 times the calm one, and does the frozen build keep the gains? That needs the grid, and so 400 machines.

## Their answers

Each figure is one run of a release build in four units, with fresh seeds and default settings. A letter is one set of hosts, so only its rows compare.
The digests were checked, and right, where a row says so. [Wide stages](../wide-stages.md) has the designs that lost.

### On 100 machines (4, 5 and 9)

| Set; floor | Commit | The quarter night | Its slowest small job | Small tasks' p99, ms | `mixed`, the mean |
|---|---|---|---|---|---|
| F; 49.9 s | d72fe1cf | 123.2 | 49 | 406 | 8.4 |
| F | 9677b56d | 118.3 | 42 | 288 | 5.7 |
| F | cc5192ce | 120.1 | 36 | 404 | |
| F | 9677b56d, stormy | **145.1, or 1.23 times the calm one;** right | 32, and 49 for the late one | 541 | |
| G; 51.3 s | af7deda8, with delayed acknowledgements | **107.6, or 2.1 times the floor;** right | 24 | 259 | 5.4 |

So nothing had been lost on 100 machines. The cost of many sinks was [mostly acknowledgements](../packets-for-each-stripe.md). On G the night sent 1.05 times its data, ten equal jobs
took 16.9 s, and one job alone took 4.4 s and then 2.7 to 3.6. The stormy night adopted 1,712 of 1,807 maps.

### On 400 and 500 (5, 6, 10 and 11)

| Set; floor | Commit | The heavy night | Its slowest small job | p99, ms | The equal night | The stormy night, with the wave at 95 s |
|---|---|---|---|---|---|---|
| H, 400; 49.0 s | 1a9e55a9, on the grid | **141.5** | 78 | 428 | 23.5 | **229.9, or 1.62 times;** right. It adopted 4,726 of 5,056 |
| I, 500; about 41 s | 88fe5a53 | 146.4 | 45 | 436 | | |
| J, 400; about 51 s | 8d23cb92 | **156.8** | 61 | 428 | 22.4 | **Two jobs were unfinished at 245 s.** It adopted 3,636 of 3,930 |

Every job that ended in these runs had the right digest. I's and J's bare exchanges each left under 1% of their links unfinished. The calm nights sent 1.47 times their data, and nothing was killed or given up on.
Heartbeat handling passed 100 ms on 0, 6 and 9 hosts.

**The night is 2.9 to 3.1 times its floor, against a limit of 2.2.** In a profile the tunnel takes about 38% of the busy time, the jobs' own Python 15%, and no function of ours over 3%.
With the largest job's second hop the bare exchange and the Python alone would take about 68 s. A fifth of the night is idle, at the ends of stages.
J had more suspicions and slow hosts than H, but the builds did not run in turn, so **a loss between them is not ruled out.** The likeliest cause would be that the last
build delays acknowledgements less often.

**The stormy night does not meet its limit of 1.6.** On H the resumed driver was still submitting until 172 s. On J [it had finished](../lazy-refs.md) by 140 s, and nearly all bytes had moved by 210 s.
But the cluster was then 70% idle until the timetable ended the run, at 1.56 times the calm night. One middle job's driver shared a saturated machine, and had waited 40 s for a rerun.
We did not find what the largest job was waiting for, and the timetable was too short to tell a tail from a hang.

### 1,000 machines (7)

**They could not be had:** the pool lent 500 at most. On those, at 88fe5a53:

| Run | Result |
|---|---|
| `flood` | Right. A million waits were released in 19 s. No host's heartbeat handling passed 25 ms. One node gave up on one peer, and we do not know why. |
| `fan_out` | Right, in 1.6 s for 4 KiB and 5.0 s for 32 MiB. **Three hosts' heartbeat handling passed 100 ms.** On five busy cores it had not ended in 55 s. |
| `death` | Right. 200,000 waiters were told in 16.7 s. **Small gets had a p99 of 305 ms** in the worst window, against 250. |
| Four nodes on each machine | 2,000 nodes joined in 30 s. Three main jobs were right, in 16.3, 8.9 and 5.6 s. The run's 40 s ended before the other two. |

### Machines of eight cores (8)

On twelve, at cc5192ce, ten equal jobs took 27.8 s with one node on each, and 32.2 s with eight. All were right. The bare exchange took 17 to 22 s and the Python about 2.5,
so those are 1.2 and 1.4 times the floor. The tunnel's one thread sets the pace, and one node for a machine is the better choice.
