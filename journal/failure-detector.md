# One failure detector, between nodes

## The problem

Until 123c4e5 a node probed every *process* that it depended on, over that process's own channel. That had three
effects.

- **Probes grew with pairs of processes,** so four throttles were added to thin them
  ([probe-throttling.md](probe-throttling.md)).
- **Heartbeats, relays and other frames each counted as signs of life for a silent channel** for 5 or 6 s, and that time
  was added to the 15 s before giving up. With TCP dropped and UDP passing, a node was suspect after 8 s and given up on
  after 21 s. The 22 s allowed for a rerun were counted from the suspicion. Reading the code gave a worst case of 32 s.
  On real processes a waiter was told after 30.3 s.
- **Nobody watched a worker that was only running a task.** One worker that was stopped with SIGSTOP hung the
  [main job](main-job.md) for good.

## The options

Only one design was built (123c4e5). These alternatives were weighed on paper.

| Alternative | Why not |
|---|---|
| A process's node pushes news of its silence to everyone who has dealt with it | A borrower that has yet to send anything is unknown to that node. Asking needs no state at the far end. |
| A relay reports on the far node, and nobody probes end to end | This needs fewer probes, but the way back may be another link, which may be the one that is cut. |
| Probe far nodes every 3 s, as before | A 10 s pause could then begin 3 s after the last round trip, which leaves about a second to recover in. |
| Ping a local process only while someone depends on it | Its silence would be counted from the first question and not from the fault. |
| Kill a frozen worker | It may own objects or be an actor, and a debugger looks the same as a fault. |
| Time a worker that is still starting | On a starved machine every start is slow, and replacing them adds load. The zygote reports a stopped child instead. |

## The choice

A node pings its own processes over their links. It probes each *node* that it depends on every 2 s, unless
acknowledgements have just shown a round trip, and the reply says how the processes that it asked about are. A probe
takes the route that messages take. A node or process is given up on 15 s after its last round trip, whatever else is
heard. Heartbeats and *local health*, which is the observer's estimate of its own trouble as in Lifeguard, only decide
when it becomes suspect.

Probes that pass through a relay wait for the next tick and share one frame for each link. So a node sends at most four
such frames a second on a link, however many far nodes it watches. That replaced the throttling of probes.
A node with many peers [sends most of them no heartbeats](background-packets.md).

### A frozen worker

A busy worker is pinged after 0.5 s without a frame, and is suspect 2 s later. Its native thread answers, so a task that
holds the GIL for 17 s runs once. The node frees the worker's slot and tells each task's owner, which starts a
speculative attempt if the task may be retried. After 15 s the attempt is abandoned, so a task with no retry fails then.
A frozen actor is left alone, and its calls stay queued. After 15 s its node tells its owner, and the callers' waiters
get an error that is not final until it answers again.

We ran the main job (2,000 x 2,000) on 12 local nodes, with one busy worker stopped at a random moment and never
resumed. Other work shared the machine, so undisturbed runs took from 2.4 to 7.9 s, and each trial is compared with the
run just before it.

| | Seconds added, in five trials |
|---|---|
| Before (2f282e7; size 600 on 3 nodes, one run) | The job had not ended after 90 s |
| 49c6d24 | -0.6, 2.3, -0.2, 3.9, 1.9 |
| The same, with the other changes to failure handling up to af06759 and a little beyond | 1.3, 2.1, 3.2, 3.8, 0.4 |

### False alarms on a starved machine

The risk was that healthy nodes would be given up on once heartbeats no longer added 6 s. These are runs of
`--form puts` at size 1,000, taken in turn, on cores that other work also used. Nothing fails in them, so every
suspicion is false.

| | Code | Result | Suspicions | Peers given up on |
|---|---|---|---|---|
| 100 nodes on 3 cores | 2f282e7 | right, in 31, 28 and 33 s | 326, 32, 228 | 0 |
| | 49c6d24 | right, in 30, 36 and 33 s | 0, 1, 0 | 0 |
| 130 nodes on 2 cores | 2f282e7 | **failed three times** | 27,828, 75,804, 55,421 | 88, 253, 77 |
| | 49c6d24 | **failed three times** | 18,083, 23,353, 14,143 | 58, 125, 86 |
| | af06759, one run | right, in 37 s | 0 | 0 |

So the new detector raises far fewer false alarms, but it did not by itself save the job at 65 nodes to a core. We did
not find out whether the peers that were given up on there were nodes or workers. The run that passed also has saved
objects outliving their workers, which removes most of the borrowing.

An idle node costs what it did before: 0.17 and 0.26% of a core, against 0.18 and 0.24% for the old code beside it.
Eight nodes with 200 idle actors, which are now pinged every 2 s, took 5.7 and 6.0% of a core, against 5.4 and 5.5%.

## Wrong guesses

- **We first used one measure of silence for everything.** The last round trip can be 2 s older than the fault, so a
  partition of 8 s looked like one of 10 s and sent reads through the owner's node. A scripted test caught it. Deadlines
  now count from the last round trip, and the choice of a route or a replica counts from the last sign of any kind.
- **We hoped that local health would be one number.** It is one component, updated once a tick, but its callers need
  three readings: an ordered level, whether many nodes are late together, and how long most have been silent. An
  isolated node must stop connecting to new peers within seconds, while the [proxy fetch](proxy-fetch.md) must wait out
  a harmless pause, and neither implies the other.
- **The sweep of known owners once a minute is still needed.** The news of a death can be lost, and a vanished machine
  sends none. The sweep now costs one probe for each node, and not one for each process.

## Measuring it again

```sh
python bench/faults.py freeze-a-worker --nodes 12 --repeats 5
python bench/starved.py --nodes 130 --cores 2
```
