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

The last questions for 400 machines: with all the cures, how long do the heavy and stormy nights take, do the brief's three storms hold, and do 1,200 nodes form?

The questions for 1,000 machines, now that the heavy night ends right on 400: how long do forming, one main job and the heavy night take there, and do the storms hold?

The question for 100 machines: did the cures for 400 cost the quarter nights or a lone job anything?
