# The nights on 400 machines, with every machine profiled

The questions were what stalls some nodes after a wave, what saturates the largest driver, and whether the cures end the stormy night. None of the three had shown on 100 machines.
Each letter is another set of 400 one-core machines of 4 GiB, and each figure is one run with fresh seeds and default settings. On A and B, `perf` took 19 samples a second on every machine, and the digests were not checked.

| Set | Build | Night | Seconds | Suspicions; heartbeats dropped |
|---|---|---|---|---|
| A | 4f8cd990, `quick` | Heavy | 126 | 0; 0 |
| A | The same | Stormy, with the wave at 72 s | Six of nine large jobs and the late small one were unfinished at 220 | 27,800; 39,496 |
| B | 451d3025, `quick`: the first cures | Stormy, at 65 s | Four were unfinished at 200, with 1 to 1,757 tasks left | 13,458; 456 |

The same code took 148 s on [an earlier set](where-the-time-goes.md), where it had 981 suspicions. So sets differ by more than most changes do. A wave itself explains up to 14,400 suspicions.

## What the profiles showed

| Seen | Cause | Cure |
|---|---|---|
| The largest driver's CPU grows with the results saved | Nodes reported each of its five million stripes over and over, in case it was an orphan. | [Large stages](../large-stages.md) |
| A few nodes stall after a wave, one after another | The resumed driver moved to each, and those reports followed it. | The same |
| Every node is busy for as long as replacements catch up | Each judged every joiner's question afresh at every tick, and read its disk for each. | [Catching up](../catching-up.md) |
| Thirty machines send at full speed, and the rest wait | A false suspicion had scattered a job's readers. | [Dear readers](../dear-readers.md) |

## What is left

- **The resumed driver's machine is the next limit.** On B it sent 2,500 to 3,000 packets a second from 74 to 100 s. The driver had a tenth of the core, moved four times, and took in almost no result for 35 s. We do not know what those packets were.
- A lost sink's readers, and those of indices that moved, fetch most of their inputs. They were 12% of the largest job's readers on B, and took twice as long as all the others.
- A single late map held up a whole job for 20 s, and a single reader another for over 27 s. Neither was traced.

## With all the cures

The questions were how long the nights now take, whether the three storms hold on 400 machines, whether 1,200 nodes form, and whether 100 machines lost anything.
We asked for 1,000 machines once, and could not have them. The code is a29d434f, which lacks only two later fixes to admission and one to catching up. Each figure is one run, with no profiler.

| Set | Build | Night | Seconds | Floor | Slowest small job | Sent over data; packets a MiB | Suspicions | Small tasks' p99, ms | Machines with late heartbeats |
|---|---|---|---|---|---|---|---|---|---|
| C, 400 | `quick` | Heavy | **143** | 68 | 40 | 1.05; 36 | 1 | 381 | 29 |
| C | | Stormy, at 65 s | The middle jobs took 147 to 257. **The largest was unfinished at 270.** | | 33, and 98 for the late one | | 17,599 | 765 | 80, with the 40 lost |
| D, 400 | release | Heavy | **The largest job failed at 146,** and one was unfinished at 160. | 71 | 88 | | 3,347 | 372 | 29 |
| D | | Heavy, again | **A middle job failed at 122.** The rest took up to 160. | | 45 | | 10,347 | 377 | 25 |
| E, 100 | release | Quarter | **107** | Over 67 | 29 | 1.03; 32 | 0 | 248 | 5 |
| E | | Stormy, at 55 s | **172** | | 23, and 53 for the late one | 1.09; 35 | 890, all true | 454 | 19, with the 10 lost |

The digest of every job that ended was right. E's bare exchange was cut off at 56 s with links unfinished, so its floor is only a bound.

**The heavy night is 2.1 times its floor on C, and the limit is 1.5.** No set ran both the old code and the new, so these runs do not show that the cures made the calm night faster. The largest job now ends before the middle ones.

**On D it failed twice.** Both errors were transient ones, which end a script that has no patience. That set was faulty: during the bare exchange, with no job, its nodes gave up on peers 107 times, and one machine lost half its core
to its host. But three nodes also dropped thousands of heartbeats and gave up on hundreds of peers, and we did not find out why. So we cannot say that the machines alone were to blame.

**The stormy night on 400 still does not end.** From 150 s on the mean machine was over half idle, and a few fetched 5 GB each. Unlike on B, no replacement had caught up by the end, so `treadle up` had not returned on any.
Their verification is now paced behind jobs, which it was not on B.

| Other runs | Set | Result |
|---|---|---|
| One main job, five times | C; E | 5.2, 3.0, 2.8, 2.5, 2.8 s; 5.5, 3.8, 3.9, 3.8, 4.3 s |
| Forty equal jobs; ten | C; E | 27 s; 19 s |
| Forming 400 nodes | A; D | 6.3 s; 6.9 s |
| **Forming 1,200 nodes,** three on each machine | D | **52 s,** where the limit is 20. `up` took under 6 s on 164 machines, and over 40 s on 153. |
| One main job on those 1,200 | D | 11.0, 6.0, 7.0, 6.0, 5.7 s |
| The storm of 50,000 tasks on one object | C | Every check passed. |
| The death of an owner with 200,000 waiters | D | All had their errors in 16 s. A bystander's small `get` had a p99 of 468 ms, where the script allows 250. |
| The flood of a million waits | C | **The script stopped before it had checked the answers.** Its frozen waiter had been given up on, and was still unreachable at the instant of its thaw. The promises allow that, and the script does only for a frozen node. |

A first try at 1,200 nodes, on C, did not end in 70 s. It is no fair test: the 40 replacements of the stormy night were still running there, with the same key.
