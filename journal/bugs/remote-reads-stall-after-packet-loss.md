# A remote driver's reads stalled after packet loss had ended

## How it showed

Seed 1837 of the check had two machines, at db45d5c2. The first, with three nodes, lost packets of over 1,500 bytes for
38 s. A remote driver left it, and came back to it 20 s before the loss ended, on its 25th move. Its 21st, 22nd and 24th
greetings reached that machine's nodes just afterwards.

From 1 s after the loss had ended, six reads of stored objects of 200 to 400 kB had neither bytes nor an error. One was of
a `put` that had been saved a minute earlier. All six returned together 75 s after the first began, and later reads took
0.1 s. Small results arrived throughout. The second machine was frozen for the last 33 s.

Meanwhile the job ran about 1,200 tasks, most of them apparently reruns, and some of its new tasks waited for over 100 s.
The load on the 32 cores was about 300.

Found by the independent tester who ran the black-box check.

## The cause

No error came because a read had no deadline while the driver's node and link looked healthy. What held the reads up is **not
known**. These suspects were examined.

- A stale greeting does not replace a newer link, and a node that knows of a later move ignores it.
- A driver that came back to a node was first sent the answers to all the reads that it had abandoned there. That is real, but
  it comes to some tens of megabytes at most.
- A connection can [pause after packet loss](a-link-paused-after-a-stall.md), while it seems to make progress. That is real, and
  would hold up stored objects but not small results. The longest such pause that was seen was under 14 s.
- The tasks that waited for over 100 s showed again in a directed run. They had
  [starved in the driver's own queue](later-tasks-starved-an-earlier-one.md). That does not explain the read of a `put`.

## The fix

A process asks its node about a read that has been quiet for 2 s, and the reply takes the lane of the read's pieces
(`owner/reads/progress.rs`). A read of any size gets an error that is not final once it has shown no progress for 25 s. Progress
is a reply that the node is still at work, or the movement of data that the question or the reply may be waiting behind. That
covers a read that the node has dropped, and a lane that has stalled. A driver that moves also withdraws its old reads.

A node that waits for a holder says that it is at work. That wait is ended, as before, by the failure detector and the transfer
monitor. If the stall was there, and both missed it, it is not fixed.

## The cost

The protocol has two more messages, which a long read exchanges every 2 s.

## The test

The staged tests in `idle_reads.rs`. The run that first showed it was `python -m check run --seed 1837 --seconds 520 --nodes 2`.
With `--only lose-large freeze-node suspend`, and a log of every read of over 29 s, no read stalled before the fix either.

A directed try at 4f8b5c53 did not show it. Six threads of a remote driver read objects of 300 kB, while the machine with three of the four nodes
lost large packets for 38 s. The driver's connections were reset five times, and it was cut off from the other machine for the last 20 s. In five
rounds and 4,259 reads, none went on for more than 0.6 s after the loss had ended.
