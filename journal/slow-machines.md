# A slow machine must not set the job's time

## The problem

A machine that runs at a tenth of its speed answers every heartbeat and loses no packet, so nothing noticed it.
Placement already gave it few tasks. But every map pushes a stripe to it, and a result is reported only when all its
stripes are kept, so all ten nodes of a job went at its pace. A long task that had landed there also took ten times as
long.

These are two questions, and they need different evidence. Sending a copy elsewhere is harmless, so a weak sign will do.
Running a task twice may repeat its effects, so that needs proof that the machine is at fault.

## The options

| Evidence | For | Against |
|---|---|---|
| A task has run far longer than its siblings, as in MapReduce and Spark | It sees any cause | It is no evidence about the machine. A hot reducer takes twenty times as long anywhere. Not built. |
| Several tasks in a row were slow on one node | It sees a lower clock frequency too | Readers are placed by key, so one node can get all the long ones. One long task shows nothing. Not built. |
| The kernel's figures for pressure, throttling and stolen time | No load is added | Each cause has its own file, stop signals have none, and a node's own workers raise the pressure. Not built. |
| **The node measures the CPU time that it can get, and compares that with three peers** (ee6b2d1) | It is independent of the tasks | It sees neither a slow link nor a lower clock frequency |
| **Each node compares its peers' pushes and fetches** (outlier ejection, ee6b2d1) | It sees any cause, and needs no messages | A peer that is busy for a good reason looks the same, so it may move only transfers |

## The choice

We kept both of the last two options. A node that finds itself slow lists itself as degraded, as one that loses packets
does, and the existing rules do the rest. The budget for speculative execution follows from that: one more attempt for
each attempt on that node, never a third attempt, and only while most nodes are far faster.

Three jobs of 1,600 x 1,600 ran at once on 30 nodes, each with a core and a network namespace, so each job had a set of
about ten.
The fault began 1.8 s after the drivers were started. These are the slowest job's seconds in three runs, with old and
new in turn, on a machine that ran nothing else. Every answer was right. The limit is 6 s more than with no fault.

| One node | Before | After | Added, by the medians |
|---|---|---|---|
| No fault | 9.1, 10.2, 10.3 | 8.4, 8.6, 9.6 | |
| Stopped for 90 ms in every 100 | 19.2, 22.5, 23.5 | 10.9, 11.4, 11.9 | 12.3, and now 2.8 |
| Its link held to 150 Mbit/s | 27.5, 31.9, 32.2 | 10.7, 11.8, **16.2** | 21.7, and now 3.2 |
| Dead and silent | 11.0, 11.1, 11.2 | 9.6, 9.6, 9.7 | 0.9, and now 1.0 |

Other changes lie between the two commits, and the first row's gain is theirs. With no fault, no node was listed and
nothing was hedged. One run with the slow link missed the limit, and we did not find out why. A CPU quota of a tenth,
and nine other programs on the node's core, were tried only on a busy machine, where the node was found each time.

### How it is checked

Simulator seeds from 7,000,000,000 slow one node, every node, or one node's links, alone and among other faults. In
every seed whose only faults are the last two, or that has none, any speculative attempt is a failure. The simulator
does not model the measurement itself. A test on real processes covers that.

### What is left

- A lower clock frequency, swapping, or a machine at a quarter of its speed gets no task started elsewhere. Only
  transfers avoid it.
- A node with a slow link is not listed, so it still runs a few tasks, and their results cross that link. At 1 Mbit/s, a
  job of 0.2 s on five nodes took 10 s in one run and 49 s in another. Listing such a node needs proof that its link is
  slow and not merely busy.
- On a machine with five or more busy nodes to a core, every node is starved, and the tests take 4 to 5% of its CPU
  time.
- A slow machine that hosts the driver still slows the driver.

## Wrong guesses

- **We first hedged a transfer once it was a second overdue.** With a link of 150 Mbit/s, six of nine nodes never did
  so. An owner keeps only a few tasks out on a node, so their pushes took 0.7 s each while the job ran at a sixth of its
  pace. A peer is now ejected when it has been eight times as slow as the others for a second, however short each
  transfer is.
- **Hedging amplified a failure,** as five other fallbacks had ([relays.md](relays.md)). A reader that was cut off
  blamed its whole column, whose fetches were slower than its earlier pushes, and connected to all 255 other nodes. A
  scripted test caught it. No more than a quarter of the peers may now be ejected, and with more outliers than that none
  is.
- **A factor of three happens by chance.** With 80 nodes on 8 cores, speed tests gave a node from 1 to 63% of a CPU,
  with a median of 8%, and one node was listed as slow in each of two runs. A peer that is used for comparison must now
  be ahead by 15 percentage points more, and no node has been listed since.
- **The sum of a node's threads hid a slow node.** Where cores are spare, a worker and its daemon that are both stopped
  nine tenths of the time got 21% of one CPU. The node was found only at its third try, and the job took 16 s where it
  now takes about 5. The daemon now counts as one more CPU if the machine has one.
- **A lone read had nothing to be compared with.** A get of 4 MiB waited out a link of 1 Mbit/s, though a second copy
  was at hand. With no recent times to go by, a transfer is now hedged if it takes over 1.6 s for each MiB. No push or
  fetch is hedged twice.
- **A node's second test ran at the same time as its peers' tests.** If a general overload ended between them, the node
  seemed slow alone. It now runs after they have answered.

## Measuring it again

```sh
python bench/slow_node.py --jobs 3 --size 1600 --at 1.8    # as root; the faults are listed at its top
night --start $START --peak 5 many many_death many_slow    # see bench/night/README.md
```
