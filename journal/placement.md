# Owners push tasks to nodes

## The problem

An owner that places its own tasks works from a picture that is always a little old, and knows nothing of other jobs
until a node says that it is full. A slow node, or forty owners at once, might make that picture wrong often enough that
it would be better for idle nodes to ask for work.

## The options

We built both designs.

- **Placing,** or push scheduling. The owner sends a node enough tasks to cover the round trip: three long tasks for
  each slot, or hundreds of very short ones. It recalls tasks that are waiting on one node when another node is idle.
- **Asking,** or pull scheduling (bb078b6, removed by 3c929fd). An owner tells nodes that it has tasks. A node with an
  idle slot asks the job that is using it least, and gets one long task or 3 ms of short ones, starting with those whose
  inputs are near. A job with nothing running on a node is asked after 10 ms anyway.

`bench/placement.py` runs tasks that burn a known amount of CPU on 32 nodes of one CPU. Its figures are multiples of the
time that they would take if no slot were ever idle. The slow node is stopped for 90 ms in every 100. These are medians
(ranges) of three runs of release builds, taken in turns on a virtual machine of 32 cores that ran nothing else but
whose host was busy. Drivers and nodes use the same cores, so 1 is out of reach.

| | Placing | Asking |
|---|---|---|
| Alone: tasks of 1 ms | **1.55** (1.50-1.62) | 1.98 (1.93-2.07) |
| Alone: tasks of 50 ms | **1.08** (1.08-1.10) | 1.16 (1.15-1.16) |
| Alone: ten stages of tasks of 10 ms | **1.43** (1.35-1.43) | 1.57 (1.53-1.60) |
| A slow node: 1 ms | **1.60** (1.60-1.72) | 2.08 (2.01-2.11) |
| A slow node: 50 ms | 1.23 (1.09-1.31) | 1.29 (1.21-1.32) |
| A slow node: stages | 2.14 (2.12-2.18) | 2.11 (2.02-2.21) |
| 40 jobs of 2 ms tasks: the last to finish | 1.28 (1.26-1.53) | 1.45 (1.44-1.48) |
| ...and the first | 1.22 (1.20-1.32) | 1.02 (0.97-1.15) |
| 40 jobs of 50 ms tasks: the last | 1.14 (1.12-1.15) | 1.13 (1.13-1.14) |
| ...and the first | 0.97 (0.96-0.98) | 0.66 (0.34-1.00) |
| One task's round trip, microseconds | 220 (216-252) | 354 (214-382) |
| The main job, first run on its nodes, seconds | 4.4 (4.3-7.7) | 4.7 (4.7-5.1) |
| ...among 39 neighbours, seconds | 4.4 (4.3-5.8) | 5.1 (4.9-5.4) |
| ...and their p99, ms | 137 (132-216) | 162 (151-200) |
| A recursive tree, seconds | **0.46** (0.35-0.47) | 0.60 (0.56-0.62) |
| Empty tasks a second | 69,000 (63,000-71,000) | **102,000** (99,000-112,000) |

## The choice

We kept placing. Asking leaves a slot idle for a round trip before every task, which is a quarter more time for tasks of
a millisecond, and it bought nothing in the two cases that it was meant for. With forty jobs it was also less even: some
finished long before the rest.

Asking won once, for empty tasks on many nodes. It always sends a full batch, whereas placing tops a node up by however
many tasks have just ended, so placing's messages are probably smaller. The thing to try there is to wait until a node
has room for a full batch.

A node could ask a task or two ahead to hide the round trip. We did not build that: it would hold the same queue that
placing does, and need the same recalls.

## Wrong guesses

We guessed that asking would win beside a slow node, since it strands one task there where placing strands three. For a
job in stages, the two are level. What a stage waits for is presumably the task that has already started, which neither
design takes back.

## Measuring it again

Run this here, and at bb078b6:

```sh
python bench/placement.py
```
