# Large stages divide the cluster, and end together

## The problem

On 400 one-core machines the heavy night took 3.9 times its floor ([where the time went](runs/where-the-time-goes.md)). The job of 1 TB got machines only after the
middle ones, and then used the grid, so 50 s were its second hop. The machines were idle for 49 s, and the small jobs took 25 to 105 s.

## The options

| | Design | Commit |
|---|---|---|
| a | Large stages get **disjoint homes** in proportion to their bytes, and push straight to every node of them. | Today's |
| b | Every large stage pushes to **all nodes.** The makers go to the smaller stages first. | 9c3edff0, with `TREADLE_TRIAL=b` for the nodes |

Each row is one run of a `quick` build on the same 400 machines, whose floor was 52 s. All had early versions of the outboxes, of quiet heartbeats and of paced reads,
so they do not show what placement gains by itself. The 278 s before them were on another set.

| Real machines | The night, s | Small jobs, s | MiB/s at the peak; packets for each MiB | Suspicions | The median node's peers |
|---|---|---|---|---|---|
| a, at 09e73b68 | **152.5** | 25 to 64 | 67; 34 | 567 | 399 |
| b, at the same commit | 7 jobs failed or were unfinished at 175 | 22 to 86 | 55; 45 to 55 | 11,612 | 399 |
| a, a little later | 2 jobs were unfinished at 165 | 17 to 56 | 67; 35 | 1,890 | 392 |
| **a as it is now, at 5b1231aa,** on another set, whose floor was 56 s | **148** | 18 to 36 | 67; 31 | 981 | 291 |

On 100 machines, in turn with the earlier code, the quarter night took about 110 s against 144, and sent 1.07 times its data. Its small jobs took 18 to 36 s.
That is one run of each, and of all the changes together. The run began 10 s late, which has been subtracted.

**These machines pay for every peer.** Their tunnel sends a packet a second to each one that was lately contacted, and splits full packets when there are many. So b lost, though its
readers would overlap the other jobs' maps. And a had as many peers as b, because its makers roamed. In the model, which prices no peer, the two were level on the quarter night: 131 and 132 s, against 134 before.

### What a needed

The model is `treadle-sim night heavy 400`, one run each. Each row includes those above it, and the last two have outboxes.

| Change | Small jobs, s | Peers at 5 s; once the large stages run |
|---|---|---|
| Homes by bytes, and makers by the bytes that are left (09e73b68) | 5 of 31 had ended at 30 | 116; over 206 |
| Homes meet exactly, and settle only once jobs stop arriving. Yielding stages keep to the same few nodes. | 16 to 49, and one over 55 | 110; 269 |
| A home is a list of nodes, which an arrival only shortens | None had ended at 20 | 95; over 220 |
| **Large stages make only at home. A job keeps its nodes while its results wait in outboxes. Large stages begin slowly.** | **14 to 27** | 76; 183 |

In that last run 97% of the cores were busy from 30 to 80 s, the maps ended at about 85 s, and under 1% of the bytes had made a second hop by then.
A later run had three machines at half speed and one at a fifth. It sent 1.045 times its data, and eight large jobs ended at 115 to 127 s. The ninth took 141 s, and its home was at the
end of the ring, where the slow machines were. The model's reading took over 30 s with half of the cores idle, which we did not trace. Nearly every link was first used by a push, and 68 of a node's 198 were made in the first 5 s.

- **Homes that were stretches of the ring all shifted with each late job.** A job then had 190 tasks on 57 nodes, and 10% of its results on nodes that it had left. Every reader
  had to fetch, behind the large stages' pushes. Homes that settled at different moments overlapped.
- **The first large stage to show its size took the whole ring,** for a moment, which linked its makers to every node. It now grows as the others show theirs.
- **A slow maker ran ahead of its own sending.** On real machines a few sent for 10 s after the rest had ended. `pacing.rs` gives a maker no task that it would save last. Its gain by itself was not measured.
- **A large stage was mapped before its rivals' sizes were known,** and 0.3 s later 382 of its 400 indices moved. Its first wave had followed the first map. The model's test with stages of 400 tasks
  therefore sent 1.124 times its data, over its limit of 1.1, and was changed to 1,000 tasks. The first form was right. The first map now waits 200 ms after the first result, and the two forms send 1.058 and 1.021 (was 1.050). The test has both.

| The model on 100, without outboxes: seconds for seeds 0 and 1 | Before | Homes that are lists |
|---|---|---|
| Ten equal jobs: the last | 21.3, 22.4 | 21.0, 20.2 |
| Mixed jobs: the mean | 8.4, 7.3 | 7.7, 7.0 |
| One job | 3.5 | 3.5 |

## The choice

The code is in `node/sharing` (`homes`, `assignment`, `quotas`) and `owner/placement` (`sinks`, `pacing`, `late_readers`).

- A stage is *large* from 32 GiB. A fixed size keeps the layout still while small jobs come and go.
- Large stages divide the whole ring, and so do the others. A home's width follows its bytes to the power of 9/8, since a wide home pays more for each byte. That power is a guess.
  No stage counts for under half the mean, which bounds how long it waits for a far larger one.
- On over 128 nodes a large stage makes only at home, until no other job wants nodes. With over 240 sinks it still takes the grid, so a lone job of 1 TB on 400 machines is as it was.
- Until a sixteenth is made, it uses an eighth of its home while its user's far smaller stages are at work on over a quarter of that home.
- If a few machines have many nodes each, the grid's columns are the machines, so the second hop crosses no network. That has not been timed.
  With 64 machines of four nodes it raised a node's peers to 80, and a machine's isolation cost more, so the row may be at most twice the square grid's.

**The grid for data stays.** A small stage that is alone on a large cluster would spend longer making links than making a second hop.

**The price.** A middle job ends with the largest one, and not at half time. All large stages read at once at the end, when the network has nothing to do. A home that is
slow cannot have its readers run by the nodes of a job that has ended. A demand now carries its sinks, which is up to 2 KB of gossip every 3 s.

## What is left

The last run above took 2.6 times its floor, and sent 1.07 times its data. The machines were over 93% busy from 20 to 90 s, and the maps ended at about 95 s.

- **The largest job's home was then idle until 115 s, while its driver was saturated.** The nodes' reports of their replicas did that, and [they are now bounded](driver-of-a-large-stage.md).
- **A map that is balanced again keeps its old cuts.** In the model the largest stage ended with 569 stripes for 219 sinks.
- **Nothing measures a machine's speed before the first map.** Indices still leave a node only once it lags. A reader's node goes by its own order among jobs, which does not know their sizes.
- The model's test of a machine that falls to a tenth of its speed is within a few per cent of its limit. c2aceb9a has the earlier rule for late readers, which was not run with the rest.

## Wrong guesses

- We expected b to win once heartbeats no longer grew with a node's peers.
- We let large stages' makers go wherever nodes were free, so that all would end together. That cost more in peers than it gained.
- We moved a late reader whenever a helper could have been sent its inputs sooner. A helper really fetches them in small pieces from every maker's disk.

## Measuring it again

```sh
cargo run --release -p treadle-sim night heavy 400    # about ten minutes on eight cores
```
