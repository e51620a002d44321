# The storms: what they measured, and what they broke

Each script in `bench/storms/` starts 32 one-CPU nodes, or takes `--address`, checks every answer and every figure, and prints
JSON. Heartbeats are judged for each node in sliding 10 s windows of its histogram, with an unanswered one counted as over, so
a p99 here is a bucket's upper edge. Small gets are read from the owner fifty times a second, each timed from when it was due.

All figures are single runs of the `quick` build, on one 32-core machine that others were using (load 60 to 200). Real machines come
[later](#on-real-machines). In no run here was an answer wrong or a living node given up on.

| Storm, at full size | Result | Small gets: worst window's p99 (limit 250 ms) | Heartbeats: worst p99 (limit 100 ms) |
|---|---|---|---|
| Flood, one owner | all told 8.3 s after the release; 15,187 messages; 606 MiB | 216 ms | under 50, none missed |
| Flood, 100 owners | 1.2 s | 90 ms | under 100, none missed |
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

## What broke

Heartbeats passed from the first run. Small gets did not: in the one-owner flood they fell seconds behind, though no poll took more
than 50 ms. Every loop had its budget, and the reader starved all the same. We followed one get through each hop, and found:

1. **An unfair lock.** A thread that submits in a loop took the owner back before the link's thread woke. The owner's lock and
   the link's are now turnstiles.
2. **One queue for everything.** A get waited in the owner's socket behind a million holds and subscriptions. The owner now reads
   ahead into a tray, answers readers' questions at once, and works off the rest in order, under a budget.
3. **Reading that did not outrun the work.** We expected the tray to be enough, and it was not: about 750 ms. The link was read
   four times between polls, 64 KiB each, so the backlog stayed in the socket. Reading for a time instead was no better, because
   each read took its turn at the lock behind a whole poll. Reading for 8 ms and then locking once gave about 180 ms.
4. **The nodes' share.** Ids now cross as runs, and a node takes in long lists of subscriptions under its budget. With eight nodes,
   one turn had taken up to 125 ms.

Our first reader also started each get only after the last had returned, which charged one stall to hundreds of gets. The figures
before we mended that (2.6 to 8.3 s) overstate the trouble; single gets then took up to 0.5 s.

Reading the code for loops and for memory found the rest:

- **An exception was sent once for each task that it failed**, and not counted against credit. One that held 100 KiB of bytes, with 10,000
  dependents, took 5.2 GB in their borrower. It is now sent once a batch, and the borrower stays under 200 MiB.
- **Arguments over 100 KiB escaped backpressure**, since they are put. A flood of them would have filled a disk.
- Failing a shape's whole queue, releasing a dead holder's refs, and releasing a long list each ran in one step.
- `wait`, `get` and decoding showed the owner a list of any length under one hold of its lock. They now go 4,096 at a time.
- A `get` of over 4,096 refs did not notice the loss of one that had been ready, for as long as another was pending.

## What is left

- **One owner's flood has little margin.** It met the limit at loads under about 80 (150 to 220 ms), and missed it at 170 to 240
  (about 450 ms), as did 100 owners. An owner that shares one core with its node and a worker may miss it too.
- **A million refs inside one value** (`flood.py --waiters 1`) took small gets to 620 ms, and now to about 160
  ([submitting.md](submitting.md)). They are still encoded, decoded and pinned in one step each.
- **Every task checks all of its input**, which is most of the 24 s for 50,000 readers of 32 MiB. Remembering that a mapping had
  passed would save it, and would miss a bit that flips later.
- **A driver that is being refused cannot submit the call that would unblock its backlog.** It can still cancel, kill, get and wait.

## The flood on a quiet machine

One run at af2c178, release build, one owner, 32 nodes: all told 4.2 s after the release; small gets p99 69 ms in the worst
window; heartbeats p99 within 5 ms, none missed, nobody given up on.

## On real machines

On 400 one-core machines the flood's release took 34 s, and small gets 6.4 s ([scale.md](scale.md)). The owner itself used 4 s of CPU.
The rest went on packets: it gave every idle node a handful, and sent 116,000 of them. Four hundred nodes on one machine show the same
counts, so we worked there and on 40 machines of 4 nodes. Each figure is a single run, and the owner's machine was another each time;
their speeds differ by a factor of two.

| | 400 local nodes: owner's packets; all TCP segments; small gets | 40 x 4: release; owner's packets; small gets |
|---|---|---|
| Before | 93,499; 423,000; 1,613 ms | 20.3 s; 48,361; 770 ms |
| Brief tasks keep to as many slots as their owner can feed (`owner/placing/reach.rs`) | 13,692; 189,000; 199 ms | 11.3 s; 15,713; 596 ms |
| Their results wait for each other while more are queued (`node/running/convoys.rs`) | 15,863; 158,000; 162 ms | 6.0 and 10.3 s; 12,348 in the first; 206 and 352 ms |
| Lists of ids stay folded until their turn (`message/runs.rs`) | | 11.0 s; 14,548; 130 ms |

The last run is in `bench/night/results/40x4`. No machine's heartbeats were over their limit in it. On 16 machines of one node, where the
owner shares its core with 13 waiters, the same code missed with 334 ms.

- **Fewer nodes, not larger batches for all.** A full window on each of 4,000 nodes is the whole million in flight, and a question waits
  behind their results however they are packed. With 32 slots it is 13,000. An owner with over 65,536 tasks to do also tries a new
  function on those 32 first, so the flood no longer starts a worker and a link on every node.
- **The price is a wrong guess.** When a function that was brief turns long, the reach grows threefold for each tick in which its nodes
  end nothing. In the crowd, 1,024 such tasks of 2 to 8 s on 256 nodes took 19.3 s, against 18.8 with no limit and 18.1 with no guess.
- **Larger handfuls for the workers would not have done,** since a worker reports every millisecond whatever it was given.
- **`micro.py` shows no change beyond its noise,** which was large. Medians of five, in thousands of tasks a second, without and with: on
  64 nodes, 164 and 185 from one driver, 629 and 845 from many owners; on two, 308 and 303, 420 and 461. Three earlier runs had made
  many owners on 64 nodes look a quarter slower.
- **The worst second is now before the release,** when the owner's table of records doubles (45 ms on our machine) and millions of holds,
  releases and subscriptions arrive. We took the unfolding of those lists for much of it, but one run before and after does not prove that.

**The fan-out's 68 give-ups were probably not its own.** In the run before it, two machines had given up on 96 and 18 peers, and 31 others
on one each, as when tunnels break. In the fan-out some forty machines, as many as had submitters, gave up on one or two, and those two
again on three and one. The lines did not name peers, so this is an inference. The storms now run before anything that may break tunnels.

**The slow heartbeats in the flood and the death were on idle machines,** often two at the same second, as if one tunnel had stalled.
Each host now records when its own were slow, and how many, so that a storm can be compared with `idle`.

**The fan-out's slow heartbeats are not mended.** About a hundred machines reached 250 to 500 ms while the 32 MiB object spread. We guessed
that heartbeats queue behind it in the tunnel, and they do behind the bare exchange, which put all of 40 machines over the limit. But on 40
machines the fan-out itself stayed within it, and send buffers of 400 KB changed little: the worst machine's p99 was under 50 ms, not 100.
On 100 machines, with crossings, no machine was over the limit in any of the three storms ([scale.md](scale.md#100-machines)). We changed nothing that
was aimed at the fan-out, and it has not been run on 400 again.

## Small gets while an owner dies

On 400 machines, small gets took 733 ms while 200,000 tasks failed with their inputs' owner. We expected a loop with no budget, or
the driver's machine being short of CPU. It was neither. With the driver and its node pinned to one core, gets stood still from the first
error to the last, while a profile showed both of the driver's threads doing budgeted work.

Nobody was reading the socket. A thread that blocks takes the lead, which stops the background thread from reading. It then polls
the owner once before it sleeps. In a cascade that poll always finished more of the tasks that the thread was waiting for, so it returned
without having read, and took the lead again at once. A leader now reads even if it need not wait (`py/session/waiting.rs`).

| Eight one-core hosts on a quiet machine, three runs in turn | Before | After |
|---|---|---|
| Small gets' p99 in the worst window, ms | 432, 429, 804 | 55, 32, 49 |
| The slowest get, ms | 531, 529, 905 | 115, 89, 135 |
| Until every waiter was told, s | 15.9, 15.6, 15.5 | 15.7, 15.3, 15.1 |

```sh
python bench/night/one_machine.py --hosts 8 --out results/death -- death=55
```
