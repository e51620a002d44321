# A shuffle does not wait for its slowest sink

> [Outboxes](outboxes.md) later changed when a maker passes a sink over, and when a reader asks the makers.

## The problem

Of 400 real one-core machines, two or three always had a tenth to a third of the others' speed. They got their CPU time, so
[the speed test](slow-machines.md) seldom listed them. Of forty equal jobs, 38 took 19 to 23 s, and the two with such a machine were
stopped at 28 s. In the heavy night, small jobs whose maps had ended by 20 to 46 s took 44 to 116 s. The two equal jobs' timelines
showed three losses.

1. The other nine nodes were idle for three quarters of the first 5 and 10 s, until their makers passed the slow sink over.
2. The sink was tried again after 5 s, with six tenths of its indices. In one job that left the others half idle for 4 s more.
3. At the end, one slow node sent 10 to 20 MB/s for 6 s. It still had the first results' stripes, and the readers asked it.

The model showed a fourth. A slow node kept all its readers. It kept them if they were brief, and otherwise for as long as sending their
inputs would take. After that the thieves fetched from it, which was slower still.

## The options

These are seconds for `night equal 10`, one run each. "0.1 at 9" is one machine at a tenth of its speed from the ninth second. The maps
end at about 15 s. Each change was behind a switch at 31ef8d8a.

| | Healthy | 0.3 | 0.2 | 0.1 | 0.3 at 9 | 0.1 at 9 | 0.1 at 14 |
|---|---|---|---|---|---|---|---|
| Before | 18.5 | 31.5 | 40.4 | 22.3 | 29.8 | 74.3 | 55.2 |
| A. A late node's readers are shared out | 18.5 | 31.2 | 25.0 | 22.3 | 33.6 | 28.9 | 46.7 |
| B. A reader that is not at its sink asks the makers | 18.5 | 30.7 | 40.8 | 22.1 | 29.5 | 74.8 | 55.6 |
| C. A sink that is passed over is left out for 30 s | 18.5 | 31.5 | 21.9 | 20.9 | 29.8 | 74.1 | 55.2 |
| A and B | 18.5 | 23.8 | 22.9 | 22.2 | 21.9 | 24.8 | 24.5 |
| And C | 18.5 | 23.8 | 21.8 | 21.0 | 21.9 | 23.5 | 24.5 |
| And D. That sink gets none of the last eighth of the maps | 18.5 | 23.8 | 21.6 | 20.5 | 21.9 | 23.5 | 24.5 |
| **And E. A peer that alone is waited for is ejected sooner** | 18.5 | 23.8 | 21.6 | 20.2 | 21.9 | 23.5 | 23.9 |
| And F. A sink that is 200 ms late for a second is left out too | 18.3 | 20.7 | 21.6 | | 20.3 | | |

A and B gain little or nothing apart. E is meant for the first loss, which the model hardly has. We believe that a cold start's slow
transfers stayed in the other peers' means, but the timelines do not prove that.

| Healthy nights on 100, the mean job's seconds for seeds 0 to 3 | Equal | Mixed |
|---|---|---|
| Before | 18.6, 20.1, 18.4, 18.2 | 8.4, 7.0, 8.8, 7.6 |
| **A to E** | 18.7, 20.2, 18.3, 18.4 | 8.1, 7.0, 9.0, 7.0 |

The quarter night, which has slow spells, took 133 s against 152, and its mean job 53 s against 62. It sent 1.05 times its data against 1.04.

On real processes, eight networked nodes had a core each, and one was stopped for 16 ms in every 20 from 1.5 s on. These are seconds,
old and new in turn, on a very busy machine. Every answer was right. The build was b42e4eb7, in which B had no least size yet.

| | Before | A to E |
|---|---|---|
| 1,400 x 1,400, healthy | 3.8, 3.8, 4.4 | 3.3, 3.5, 3.8 |
| With the slow node | 10.4, 15.0, 20.1 | 5.5, 6.9, 7.5 |
| 1,000 x 1,000 with the slow node, in stores of 256 MiB | 8.8, 11.9 | 3.2, 3.6 |

So a job this short still takes twice its healthy time.

## The choice

A to E. F would bring a machine of a third of the speed within a quarter of the healthy time. But it also left out sinks that two jobs
merely shared: one mixed night's mean rose from 7.0 to 7.7 s, and its bytes from 1.06 to 1.12 times the data.

- Readers move only when most nodes have finished theirs, from a node that needs twice the median's time both for each reader and for all.
  It keeps as many as let it end with its helpers. Only unstarted readers move, so no task runs twice.
- At most two sinks, and one more for each 32, are left out for 30 s, and never over a fifth. That bounds what a wrong verdict costs.

**What is left.** A stage that goes through the grid gets only E. A slow driver's machine still slows its job. The model has no disk, and
first replicas are the first to be spilled, so B costs real machines small reads that it does not show.

## Wrong guesses

- We first asked the makers for every piece that was elsewhere. After an early remap a reader then fetched a few pieces from each of
  up to a hundred makers, and a healthy night's mean rose from 18.4 to 19.4 s. The makers must now have 16 KiB each, on average.
- We expected the slowest machine to be the worst. One at a tenth is passed over at once. The worst is one that slows down in mid-stage.

## Measuring it again

```sh
cargo run --release -p treadle-sim night equal 10 --slow 0.1 --slow-from 9
```
