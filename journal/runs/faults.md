# Log: what each fault costs the main job

The simulator checks the two state machines, but not sockets, disks, signals or how long anything takes. So
`bench/faults.py` injects one fault into the unchanged main job, on 32 real node processes, at a random moment and with
a fresh seed. This log covers its trials up to 2f282e7.

A killed node may at most double the job's time. A frozen or partitioned node may add at most 6 s. The "Limit" columns
apply those rules to the undisturbed run that was made just before each trial.

## On an idle machine

The figures are seconds, on an otherwise idle machine of 32 cores, and every answer was right. Each row is a single
trial, so it shows only that the job is well inside its limit.

| Fault | Undisturbed | Fault at | Took | Limit |
|---|---|---|---|---|
| A node killed | 4.0 | 1.7 | 3.3 | 8.0 |
| The first node killed | 4.1 | 1.2 | 3.4 | 8.1 |
| A node killed, each on its own host | 3.6 | 1.0 | 3.2 | 7.2 |
| A remote driver's node killed | 3.7 | 2.1 | 3.5 | 7.3 |
| Four nodes killed at once | 3.5, 3.3 | 2.4, 2.2 | 3.4, 3.8 | |
| A node frozen | 3.8 | 2.3 | 4.3 | 9.8 |
| The driver's node frozen | 3.3 | 0.4 | 5.7 | 9.3 |
| A node cut off both ways, inwards, outwards | 3.5, 3.6, 3.3 | 0.3, 3.2, 1.7 | 5.2, 5.3, 5.0 | 9.5, 9.6, 9.3 |
| A remote driver's node cut off | 3.2 | 2.3 | 5.1 | 9.2 |
| A node paused for 10 s | 3.3 | 2.8 | 4.6 | |
| A node drained; the driver's node drained | 3.3; 3.2 | 1.4; 0.7 | 3.2; 3.2 | |
| A bit flipped in memory | 3.2 | 1.7 | 2.9 | |

A kill does not really make the job faster. In those trials the undisturbed run came after a pause, in which the nodes
had given their memory back, and the run with the fault did not. That flatters a fault by up to 0.7 s, and the script
now makes both runs warm. Compared with the quickest undisturbed run above, 3.2 s, every trial is still inside its
limit.

We repeated some trials at af2c178, on a quiet machine and with both runs warm.

| Fault | Undisturbed | Took |
|---|---|---|
| A node killed | 3.6 | 3.1 |
| The first node killed | 3.2 | 3.1 |
| A tenth of the nodes killed | 3.4 | 3.6 |
| A node frozen | 3.1 | 4.8 |
| The driver's node frozen | 3.3 | 6.0 |
| A node cut off both ways, inwards, outwards | 3.6, 3.4, 3.1 | 4.5, 4.7, 5.1 |

A kill is nearly free, since the closed socket tells everyone, and the second replica is already where it will be read.
Silence costs the 2 s that it takes to suspect a node, and little more.

## On a busy machine

Other work kept this machine at a load of 100 and more.

| Fault | Undisturbed | Fault at | Took |
|---|---|---|---|
| The driver's node killed | 3.7 | 2.4 | 3.9 |
| Every node paused for 10 s; and the driver too | 3.8; 3.3 | 1.7; 1.6 | 14.6; 13.6 |
| A node restarted with no folder | 2.9 | 2.7 | 5.0 |
| A node restarted with its old folder; with a copy of it * | 9.8; 10.4 | 5.7; 9.6 | 6.1; 11.1 |
| A bit flipped on disk * | 12.6 | 2.1 | 11.7 |
| A disk filled * | 12.0 | 9.7 | 10.2 |
| A disk stalled * | 9.4 | 5.3 | 24.5 |
| A node joined, and got work | 2.8 | 0.1 | 3.1 |

\* In these trials the faulty node has an eighth of the memory that its share needs, and a disk whose every read waits
for the test's consent. That is why even the undisturbed job is slow.

The next trials lose data that cannot be recomputed, while a 300 x 300 job runs over and over beside them on 32 nodes.
Their limits, in seconds, are those of [the promises](../../docs/promises.md).

| Fault | Measured | Limit |
|---|---|---|
| An owner's node killed, frozen or cut off, or its process frozen: the last waiter is told after | 14.8 to 15.8 | 30 |
| An owner's process killed | 0.1 | 30 |
| The last copy's node killed; frozen or cut off | 1.5; 15.3 to 15.4 | 30 |
| A partition heals after two minutes: all is read, and the actor answers, after | 0.5 | 5 |
| Ten nodes killed, 30 s apart: puts and unrepeatable results lost | 0 of 384 | 0 |

## Again at cf583ba

Each trial was run once. All 25 faults of the [main job](../main-job.md) passed at full size on 32 nodes. A kill cost at
most 0.2 s, a freeze or a partition cost 1.7 to 2.4 s, and a byte flipped in memory cost 16 s. Five more trials passed
beside a 600 x 600 job: ten kills 30 s apart, a heal after two minutes, an owner cut off, a last replica frozen, and a
holder killed.

[The storms](storms.md) met their limits on a quiet machine. The narrowest was the flood with 100 owners, whose small
gets took 206 ms against 250 ms. When the re-entrancy storm was run beside the whole test suite and other trials, it
gave right answers, but **its heartbeats' p99 reached 250 ms**, against a limit of 100 ms.

## Bugs that these trials found

**A driver on a slow link never finished.** See [slow-driver-links](../slow-driver-links.md).

**A full disk killed a node that ran in the background.** The log could not be written. The logging library reported
that on standard error, which was the same file, and a failure there panics. Nodes in tests inherit a working standard
error, so they had only printed a warning (ec075c0).

**A stalled disk cost 3 s for every read.** Each task's read waited for the disk afresh before it tried the other
replica. A 500 x 500 job on 8 nodes took 13 to 28 s instead of 1 s. From 52b0db4 the node remembered that a read was
overdue, and skipped the disk for readers that had another replica, which gave 4 to 7 s. At full size a stall still cost
15 s, which we did not look into. [disk-monitor](../disk-monitor.md) later replaced that rule.

**A freed piece of a living record was reported late.** In simulator seed 15243, a waiter was told after 30.5 s. Its ref
came from inside a value that had been recomputed, and named a piece that was long freed, while another piece of the
same record lived. Losses were declared for whole records, so the owner answered each failed read with the same
locations. When the reader's 18 s ran out, the error blamed the network. The owner now says that the piece is gone, and
the reader gets `ObjectFreedError` (5c4105f). An independent review found the same wait in two more cases. One was small
values, which are freed from the owner's own memory (8e2d395). The other was a piece that could have been recomputed but
was not, because nobody wanted the rest of its record (7fff234).

The tests that were changed along the way are in [test-reviews.md](test-reviews.md).

## What was left as it was

- No worker can start on a node whose disk is stalled, since a worker must read the cluster's key from that disk.
  Workers that are running carry on. An actor that was sent there waited for the disk, until
  [disk-monitor](../disk-monitor.md) changed that.
- Of 103 trials of a 250 x 250 job on 8 nodes, **one missed its time limit.** A remote driver's node was killed on the
  busy machine, and the job took 0.39 s against twice 0.19 s. Fourteen more trials with the kill at the same moment took
  at most 0.11 s extra. We did not find the cause.
- We do not know why the restart with no folder, above, took 2 s extra. Ten smaller trials took at most 0.17 s extra.
- A driver stayed with a node that answered it but was cut off from the rest. [driver-failover](../driver-failover.md)
  changed that.
- The fault kit connects its network namespaces with a router and not a bridge, because 32 hosts on a bridge would fill
  the kernel's default table of neighbours.

## Measuring it again

```sh
python bench/faults.py    # as root; about half an hour
```
