# Log: the storms

A *storm* is an overload that is known to break task runtimes. The scripts in `bench/storms/` make these:

| Storm | What it does |
|---|---|
| Flood | 200 processes wait for a million pending tasks, which are then released at once. |
| Fan-out | 50,000 tasks wait for one object. |
| A node dies | A node that 200,000 tasks depend on dies. It is their input's owner, its holder, or their host. |
| Re-entrancy | Threads, destructors, signal handlers and callbacks all call Treadle while objects become ready. |
| Refusal | A driver submits tasks until [it is refused](../backpressure.md). |

Each script starts 32 one-CPU nodes, or takes `--address`. It checks every answer and every figure, and prints JSON.
Heartbeats are judged for each node, in sliding windows of 10 s over its histogram, and an unanswered heartbeat counts
as over the limit. So a p99 here is the upper edge of a bucket. Meanwhile a reader makes fifty *small gets* a second
from the busy owner, and each is timed from when it was due.

## On one machine

All figures are single runs of the `quick` build, on one 32-core machine that others were using (load 60 to 200). In no
run was an answer wrong or a living node given up on.

| Storm, at full size | Result | Small gets: worst window's p99 (limit 250 ms) | Heartbeats: worst p99 (limit 100 ms) |
|---|---|---|---|
| Flood, one owner | all told 8.3 s after the release; 15,187 messages; 606 MiB | 216 ms | under 50, none missed |
| Flood, 100 owners | all told after 1.2 s | 90 ms | under 100, none missed |
| Fan-out, 4 KiB | the owner sends 80 messages for 5,000 tasks, and 76 for 50,000 | | under 25 |
| Fan-out, 32 MiB | 79 and 81 messages; 30 fetches for 32 nodes; 24 s | | under 25 |
| A node dies as owner, holder, host | 200,000 tasks ended in 1.6, 1.7, 0.8 s | 104, 109, 45 ms | under 25 (of those answered) |
| The same, frozen for good (5 nodes) | 16.5, 2.3, 2.5 s | 57, 14, 10 ms | under 25 (of those answered) |
| Re-entrancy, 33 threads | 125,000 rounds of put, remote, wait and get; nothing hung | | under 25 |
| The GIL held for a minute | 1,000 tasks run and reported to their borrower in 0.03 s | 12 ms | under 25 |
| Refusal | 1,438,042 tasks taken in 661 MiB, blocked 10 s, refused; 899 MiB at most while they ran | | under 25 |
| `neighbours.py` beside a flood | p99 57 ms, none of 12,057 missed | | under 25 |
| `neighbours.py` beside hour-long tasks | p99 53 ms, none of 11,893 missed | | under 25 |
| A second job beside a flood | 2.05 times slower than alone | | under 25 |

One more run of the flood was made on a quiet machine, with a release build of af2c178, one owner and 32 nodes. All
waiters were told 4.2 s after the release, and small gets had a p99 of 69 ms in the worst window. Heartbeats' p99 was
within 5 ms, none was missed, and no node was given up on.

## What broke

Heartbeats passed from the first run. Small gets did not, and [inbound-priority](../inbound-priority.md) says how they
were fixed. Reading the code for unbounded loops and memory found the rest.

- **An exception was sent once for each task that it failed**, and was not counted against the channel's credit. One
  that held 100 KiB of bytes, with 10,000 dependents, took 5.2 GB in their borrower. It is now sent once a batch, and
  the borrower stays under 200 MiB.
- **Arguments over 100 KiB escaped backpressure**, since they are stored as objects. A flood of them would have filled a
  disk.
- Failing a whole queue of tasks that no node can run, releasing a dead borrower's refs, and releasing a long list each
  ran in one step.
- `wait`, `get` and decoding passed the owner a list of any length under one hold of its lock. They now go 4,096 at a
  time.
- A `get` of over 4,096 refs did not notice the loss of one that had been ready, for as long as another was pending.

## What is left

- **A million refs inside one value** (`flood.py --waiters 1`) took small gets to 620 ms, and now to about 160 ms
  ([pinning-long-lists](../pinning-long-lists.md)). Those refs are still encoded, decoded and pinned in one step each.
- **Every task verifies all of its input,** which is most of the 24 s for 50,000 readers of 32 MiB
  ([reader-checksums](../reader-checksums.md)).

## On real machines

[scale.md](scale.md) has the figures from 40, 100 and 400 machines. The slow release of the flood led to
[the fan-out limit](../fan-out-limit.md). Three other results on 400 machines are not fully explained.

**The fan-out storm's 68 give-ups were probably not caused by that storm.** In the run before it, two machines had given
up on 96 and 18 peers, and 31 others on one peer each, which is what happens when network tunnels break. In the fan-out
storm, some forty machines gave up on one or two peers, and that is as many machines as had submitters. The same two
machines gave up on three peers and one. The results did not name the peers, so this is an inference. The storms now run
before anything that may break tunnels.

**The slow heartbeats during the flood and the node's death were on idle machines,** often on two in the same second, as
if one tunnel had stalled. Each machine now records when its own heartbeats were slow, and how many, so that a storm can
be compared with an idle cluster.

**The fan-out storm's slow heartbeats were not fixed.** About a hundred machines reached 250 to 500 ms while the 32 MiB
object spread. We guessed that heartbeats queue behind it in the tunnel, and they do queue behind a bare exchange over
TCP, which put all of 40 machines over the limit. But on 40 machines the fan-out itself stayed within it, and send
buffers of 400 KB changed little: the worst machine's p99 was under 50 ms, not 100. On 100 machines, with relays, no
machine was over the limit in any of the three storms ([scale.md](scale.md#100-machines)). We changed nothing that was
aimed at the fan-out, and it had not been run on 400 again at 2f282e7.

## Measuring it again

```sh
python bench/storms/flood.py
python bench/storms/fan_out.py
python bench/storms/node_death.py
python bench/storms/re_entrancy.py
python bench/storms/overload.py
```
