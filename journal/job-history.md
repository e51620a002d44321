# Three nodes keep the job history, and every node that has a record offers it to them

## The problem

A job vanished when it ended. Someone who left a job running overnight could not learn in the morning whether it had
succeeded, and the log had the same line for success and failure. The history has to survive the loss of any node and a
restart of all of them. But there is [no head node](no-head-node.md) to keep it, nodes do not vote, and a node's id is new
at each start. It must also cost a cluster of 400 nodes little, and a stalled disk must not stall a node.

## The options

Only the last option was built. The figures for the others are arithmetic, not measurements.

| Option | Cost on 400 nodes | Verdict |
|---|---|---|
| Gossip every record to every node | A full history is 32 MiB, so 12.5 GiB of memory in all. Each job's 64 KiB of output crosses at least 399 links, and every node syncs its disk when any job starts or ends. | Refused. |
| Hash each job to its own three nodes | The load is even, and the cluster could keep far more. But a list of jobs always needs every node, even for the dashboard, and each node would come to have a link to most others. | Refused, since a team's history fits on one node. |
| Raft among three nodes | It needs a majority, and a procedure to replace a member, in a cluster in which any node may vanish. Each record has only one writer, so there is nothing to agree on. | Refused. |
| Three replicas of the whole history, with anti-entropy | See below. | **Chosen.** |

For the file we took `redb`, which is written in Rust, commits atomically, and can verify its checksums when it opens a
file. We did not try SQLite, since nothing queries the file: a node reads it once, at its start.

## The choice

**One writer, and versions that need no clock.** The node that runs a submitted command, or that a driver is attached to,
writes the job's record. Copies are ordered by whether they have an outcome, then by how often the driver has moved, then
by the writer's revision. So copies merge in any order, and an old disk can only offer versions that lose.

**Replicas by rendezvous hashing.** Every node ranks the healthy members by a hash of their addresses, and takes the first
three that are on different machines. Addresses are used and not ids, so a restarted replica is chosen again.

**One rule moves all records.** A node that has records offers their versions to each current replica, and sends those
that the replica lacks. That delivers a writer's update, fills a new replica, and merges the disks after a restart. A
node that is not a replica keeps only [the records that have outcomes](bugs/ended-job-came-back-as-running.md), and its own. Nodes with different views choose different replicas, which makes
more copies and loses none. Records travel on administrative links, so they never queue in front of a job's messages.

**"Lost" is mostly not stored.** A reader lists a job as lost if its record says running and its node does not run. When
a partition heals, there is nothing to take back. Only a driver's own node stores "lost", when the driver is silent, and
its next revision can undo that.

**The disk follows the memory.** One task brings the file up to the table's current state, so nothing queues behind a
stalled disk. `treadle submit` waits up to a second for the disks, and two for the replicas, before it reports a start or
an end. A running job is saved every five seconds if it has news.

**Commands ask every node, and the dashboard asks the replicas.** Just after a restart, the records may be only on nodes
that are no longer replicas. `treadle jobs` already asks every node, so `--all` does too, and is complete at once.

One run with 400 local nodes and 400 jobs, each submitted at a different node and each with 64 KiB of output kept. That is
the worst case, because every node then has a record. It was a `quick` build, on 32 cores at a load of about 45.

| | |
|---|---|
| CPU time of all 400 idle nodes | 0.85 cores with no history, and 1.05 with it |
| Growth of a node's memory | 1.4 MiB at the median, and 30 MiB on a replica |
| Size of a node's file | 0.16 MiB at the median, and 50 MiB on a replica |
| `treadle submit` of a short command, until it returns | 0.20 s at the median |
| `treadle jobs --all` | 0.095 s, against 0.083 s for `treadle jobs` |

The idle cost is a look at the membership once a second, by each node that has a record. A node with no record has no
timer, link or file. Counting a task by its function's name takes 8 ns with two names, and 170 ns with over 32.

**A backup needs a snapshot or stopped nodes,** because a file that changes while it is copied arrives damaged. A restore needs
stopped nodes, because a running node saves its own records again.

**A dashboard costs nothing until it is viewed.** The node that serves an open page connects to every node, polls each once a second
(less often beyond 500 nodes), and hangs up six seconds after the last view. At 1,000 nodes that cost it about 18 MiB and 7% of a core.

What it does not do:

- A record that only its writer has is lost with that node. That is so for a moment after each change, and for as long
  as the writer is cut off from every replica.
- A full history drops the jobs that were last seen longest ago, by their writers' clocks.
- The simulator does not run the exchange of records. The merge has property tests, and the rest has tests on real nodes
  in `tests/faults/test_job_history_faults.py`.

## Wrong guesses

- We expected Python's `atexit` handlers to know how the program had ended. They can see an uncaught exception, but not
  the status of `sys.exit(1)`, so such a job would have been listed as succeeded. The extension now reports the status from
  glibc's `on_exit`, on a connection of its own.
- We first recorded a job's end when gossip said that its driver had ended. A driver that has never moved is not in the
  gossip, so a killed driver stayed "running" for good. The end is now recorded when the node marks the driver as dead.
- At first each request waited its full second for a disk that had already refused a write. A node now waits only for a
  disk that is not known to be failing.

## Measuring it again

```sh
python bench/job_history.py --nodes 400 --jobs 400
```
