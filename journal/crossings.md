# Crossings: no node needs a link to every other

## The problem

The grid keeps the main job's bytes to 2√N links a node. Two things still needed a link and a heartbeat to everyone:

- **Borrowing.** With `--form puts` every reducer reads from an owner on every node. On 400 machines that is 160,000 links, and
  the job failed with `OwnerDiedError`. A bare all-to-all exchange could not keep its links up there either.
- **A driver's node**, which deals with every node that the job uses. At 4,000 nodes that is 8,000 heartbeats a second from one core.

## The options

| | For | Against |
|---|---|---|
| Keep direct links, and dial more gently | No new mechanism | The links and the heartbeats are the cost, not only the dialling |
| Copy small puts into the grid, as results are | Reuses the stripes | Helps one shape only; subscriptions, holds and the driver stay all-to-all |
| **Send through the node where our row meets its column** | Any traffic; no link that the grid lacks | A second hop, and a third party that can fail |

Only the last was built; the first is the code before e2369fe. It was cheap because channels were already end to end, and made up for
links that drop. A way can change at any moment, at the price of a resend.

A crossing is a neighbour of both ends, so it has heartbeats with both. It **vouches** for the far node until it says otherwise, and the
far party itself is asked only every 3 s. If it fails, the other crossing is used; if both do, the nodes dial. Nodes on one machine,
nodes with business of their own other than small reads, busy pairs, and clusters of up to 64 nodes use direct links as before.

| In the simulator, 4,000 nodes | Before | After |
|---|---|---|
| Nodes that the driver's sends heartbeats to | 3,999 | 127 |
| What one failure adds to the job, at 1,024 nodes (12 cases each of a node and a machine) | | at most 0.04 s more than without crossings, but 1.0 s once |
| A first job when every first contact takes 0 to 1.5 s (256 nodes) | 5.9 s | **7.7 s** |

## Every fallback was an amplifier

The way round a slow node is more traffic to it. We met that five times.

| What happened | What is done now |
|---|---|
| A node was late for 2 s, both crossings said so, and that was remembered for 30. Everyone dialled it. | A crossing also says when it is back. Short spells do not add up. One that many ask after is dialled after 7 s, not 3. |
| Each join changed the grid, and old crossings needed crossings of their own: 54 links a node after 4,000 joined. | A crossing stays direct while it is watched: 8 links. |
| A reducer that took over a tick registered its refs with 400 owners, which tripled the messages. | With many lenders that waits 10 s. On 400 local nodes `--form puts` went from 20 to 12 s, and suspicions from 2,689 to 193 (a busy machine). |
| One suspect owner failed a `get`, which then read all 2,000 pieces again. | A `get` waits for a suspect owner. |
| Each of hundreds of channels probes twice a second once its answer is late. | Far probes are thinned to one in 2.5 s, and bare packets are held for 0.1 s to share a write (`hush.rs`). |

## Two older bugs that this uncovered

With ten nodes to a core, one worker in 400 would fall silent for 15 s though its node was well. **We guessed wrong twice:** first that
probes were queued behind data in the network (the queues held 3 MB at most), and then that the worker had no CPU (it was asleep). Counting the
frames in each direction of its link showed both causes, in the daemon's pump.

- **It never wrote.** Tokio lets a task do 128 things in a turn. Taking frames from a long queue used them all, and the socket's turn never came.
- **It read one frame a turn**, since a read stops at each attachment, while each of a hundred other links brought 64 KiB.

We also tried having a node answer probes for a worker that is busy serving. It doubled the answers and the job still failed, so it was left out.

## When the machines are far too small

`--form puts` still ended in `OwnerDiedError` with 33 nodes to a core. Counting frames showed probes at three times the useful ones. A
reducer asked after all 400 lenders for as long as the slowest took to answer, so those that had nothing left to do kept the slowest from
getting the core. These runs are of 400 nodes on 12 cores, taken in turn on a machine that others were using.

| | Three runs |
|---|---|
| As it was | failed, failed, failed |
| A. A worker that is in the middle of a long frame says so, and its node answers for it | failed, failed, failed |
| A and B. With many lenders, only those that a read waits for are asked after, and none is registered with during the read | 50, 53, 65 s |
| A, B and C. Probes are further apart from a party that waits on hundreds, and to a node that many have dialled (4ff208b) | 43, 38, 43 s |
| **The same, but B only in workers, and all lenders still asked after every 7 s** (`owner/borrowing/lull.rs`) | 34 and 32 s, against 32 and 31 for the row above, on a quieter machine |

- **We expected B to be enough.** With 50 nodes to a core, B and C failed three times in three, yet passed with pieces of 128 bytes. A hot
  reducer's 80 MB is one frame, too large for the hatch, and its worker heard no probe until all of it had crossed the socket. Drivers
  on slow links already had the remedy, which is A. With it, two runs in three ended at 50 to a core.
- **B as first built was wrong,** and a staged cut caught it. A lender that nobody asked after could be silent for as long as a read lasted,
  and whoever then waited for it needed 15 s more.
- **So was C,** and a reviewer caught it. A node that had once been late stayed "popular" for good, so its idle owners were suspected between
  the thinned probes, and with a later cut 84 of 300 simulated tasks failed. Probes are now thinned only while a way is blocked.
- **It was not enough for 40 real machines of 10 nodes,** where the job still failed, after 56 s. The next section says why.
- **Left:** one registration leads to the next, since a worker lets go of nothing until its newer holds are confirmed; about one reducer
  in ten still registers.

## The hot reducer's node

In that failure two nodes were given up on, and their machine had 1,748 connections against a median of 681. **We guessed that everyone had
fallen back to dialling a node that was behind. That was wrong:** the node dialled them. We had each node log its dials, reads and frames.

- A hot reducer's pieces are twenty times as large, so about 300 of its 2,000 are over 64 KiB and are in the store. A fetch between nodes counted
  as business, so its node dialled 210 to 290 others at once, and as many dialled back for the bulk lane.
- A peer with a link of its own hears nothing from a crossing, so `hush.rs` never thinned its probes. Each probed the node and its worker twice a
  second. One such node took in 5,000 to 15,000 probes in eight ticks, against at most 1,000 packets of reads, and those ticks took up to 13 s.
- Handshakes took up to 9 s. When two nodes dialled each other, the slower call looked like a link given up, so a good link was closed and dialled
  again: about 300 times in one run. Two nodes of one machine went 15 s without a round trip that way.

The machines were faster that day, and the old code finished, in 39 s. So a real-time process took 45% of every core but the driver's. These
runs are on the same 40 machines of 10 nodes, with one seed, and each that ended had the right digest. The tunnels use the same cores.

| With 45% of each core taken | Result | Probes and their answers, to each fetch |
|---|---|---|
| As it was (the driver's core taken too) | **`OwnerDiedError`**; 815 give-ups, mostly of two workers | 8.4 |
| E below, alone; and D, E and F (the driver's core taken too, which at times held the job back) | 86 s; 83 s | 1.8; 3.6 |
| D. A call is judged by when it began | **`OwnerDiedError`**; 53 give-ups, all of a worker on a hot reducer's node | 4.0, until then |
| D and E. Reads under 1 MiB go through crossings | 104 s | 8.0 |
| D, E and F. A channel spaces out unanswered probes (`probing.rs`), as first tried | 61 s | 3.6 |
| **The same, with F in place of C's rule for a party that waits on hundreds** | 50 s; and as kept, with no logging, 40 and 54 s | 5.1 in the first |
| The first of those without the thinning in `hush.rs` | 54 s | 4.8 |

- **E is the cure, and F makes it cheaper.** Times vary a lot from run to run, so the last three rows are not told apart. With nothing taken
  the job was right too, in under a minute; the main job took 10.4 to 12.9 s, against 8.0 to 12.2 on other days.
- **F as first built was wrong,** and a staged cut caught it: a probe waited out its gap after the way had changed, and a read took 8.8 s where
  7.5 are allowed. The gap now starts afresh when the way changes or the peer is back. After 10 s probes go at every beat, as a heal must be seen at once.
  It also starts afresh with each new link, since one that breaks at 8 s takes the last probe with it. Over 28 cuts of about 7 s among five nodes,
  the slowest read ended 4.1 s after the heal without that, and 2.0 s with it.
- **E as first built slowed a read round a cut,** and a reviewer caught it. A holder sent a large answer over a cut link, while a crossing went on
  vouching for it to the reader. In the simulator the first read took 21.3 s in place of 12.0. The holder now says through the crossing that it has
  gone direct, and it takes under 15 s again. That came after the runs above.
- **With 58% taken the job still fails,** with `OwnerDiedError`: first give-up 42 s into the reads, or 33 s without the thinning. So the thinning stays,
  and so does `lull.rs`, which decides whom to ask and not how often. We had hoped for one rule.
- **Left:** probes are still most of the frames. A `get` that misses one stored piece, because both its holders are suspect, reads all its pieces again.

## How it is checked

Seeds from 2,000,000,000 give the seeded simulator small grids, and `crowd/borrowing.rs` stages the failures above on 100 nodes.
`tests/test_crossings.py` and `make check-promises NODES=72` use real processes. Bugs were planted to see what the seeds can find:

| Planted | Seeds that failed |
|---|---|
| A crossing drops the news of a death | 201 of 1,000 |
| A dead crossing is still used | 1 of 1,000 |
| A crossing never says that it is blocked; a node never dials | **0 of 6,000** each; a staged test catches both |
