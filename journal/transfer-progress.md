# Judge a link by the progress of its transfers

## The problem

A node whose network drops packets of over 1,500 bytes, or 30% of all packets, still answers heartbeats and small
probes. At 2f282e7 every node therefore called it healthy. On five nodes a 900 x 900 shuffle that takes under 6 s had
not ended after 90 s with the first fault, and took 62 s with the second. Waiters for an only copy on that node were
never told.

## The options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Cut large messages into chunks, and time the chunks in the core | It changes the zero-copy path. A peer that is paused or short of CPU looks like a bad link, and turning away from such peers made overload worse five times ([relays.md](relays.md)). At 30% loss bytes do keep trickling in, so only a floor on the rate would catch it, and a floor condemns slow links. |
| Pad the heartbeats, and count how many are lost | Two samples a second are too few, and they say nothing about TCP. |
| Reconnect with a small maximum segment size | It would hide one of the two faults, and the operator would not learn of it. |
| **Read the sender's own TCP counters** (7c3d713) | It needs Linux 4.10, and the receiver has to be told by another way. |

## The choice

The kernel knows for every transfer, however small, whether bytes are being acknowledged. It also knows the difference
between a lossy path and a receiver that is not reading, because that receiver closes its window. Reading the counters
costs one system call every 250 ms for each link that has data to deliver. The verdict reaches the other end in one word
of the UDP heartbeat, since the link that has failed cannot carry it.

### Telling loss from slowness

These are half-second samples of one bare TCP connection between two network namespaces.

| Link | Delivered | Retransmitted | Round trip |
|---|---|---|---|
| 30% lost in both directions | mostly nothing | 25 to 100% | 0.3 to 90 ms |
| 30% of the data lost, 1,500-byte packets | 0 to 100 KiB | about 30% | 0.2 to 0.4 ms |
| 30% of the data lost, 9,000-byte packets | 0 to 1,000 KiB | about 30% | 0.2 to 0.5 ms |
| 8 Mbit, 32 connections | 0 to 20 KiB | none | 30 to 220 ms |

A slow link can deliver less than a lossy one, so no rate separates them. A sample is bad if the retransmission timer
has expired with nothing delivered, or if a sixth of the segments are retransmitted while there is no queue to explain
it.

### Results

We ran five one-CPU nodes, each in its own network namespace, on a busy machine. The fault begins with the job's first
task.

| Case | Undisturbed | With the fault |
|---|---|---|
| Either fault, packets of 1,500 or 60,000 bytes, size 600 (6 runs) | 1.6 to 2.0 s | 1.5 to 3.6 s more |
| Either fault, in, out or both ways, on another node, the driver's or a remote driver's, size 1,000 (18 runs) | 3.9 to 7.9 s, cold | 6.3 to 9.9 s in all |
| The driver runs on the bad machine, size 600 (3 runs) | 1.4 s | **18 to 19 s** |
| The last of six kinds of waiter is told of an only copy (5 runs) | | 15 to 20 s |
| 40 nodes held to 4 cores, no fault | | no link called stalled |

### What is left

- A job whose driver runs on the bad machine waits 15 s before its node accepts having only one copy, and then has only
  that machine. Accepting one copy sooner would strand the results of a driver that is about to move.
- A clean link that is far slower than its peers is not suspected, because that starts the deadline for waiters, and a
  slow read of an only copy must not fail. It is hedged instead: see [slow-machines.md](slow-machines.md).
- Sixteen senders with jumbo frames into one 8 Mbit link do starve each other for seconds, and are suspected. The read
  gave the right bytes, in 41 s where 17 s would fill the link.
- A remote driver's link is not sampled.

## Wrong guesses

- **We expected congestion to cause few retransmissions.** With the bottleneck at a router it caused 30 to 100% in many
  samples. Three senders into one 8 Mbit link made their receiver suspect, and a read that needs 6.3 s took 14 to 23 s.
  Once a queueing delay of 25 ms was taken to explain the losses, it took 6.3 to 7.3 s with no suspicion.
- **That was not enough: the same read still made its receiver suspect in 8 of 96 runs.** A connection that is opened
  into a full queue never sees a short round trip, so it measures no queueing. And a full queue can drop one
  connection's retransmissions for 2 s on end. Giving less weight to samples with a long TCP round trip left 5 of 192,
  because a starved connection measures none. Now a sample with losses counts for a quarter if the peer's heartbeats
  take 25 ms or more.
- **Test transfers added to the congestion that they measured.** Now only an idle link is sent padding (a4a8dc9). That
  went too far: the simulator found a link with constant small messages that was never idle and so never cleared. A link
  also gets one full-size test when its good samples have cancelled out its bad ones.
- **Lucky repairs cleared a lossy link.** With 30% lost in one direction a node went in and out of use three times in
  one job. A lossy sample now earns no credit even if it was quick (4d0cecd).
- **Moving the driver is wrong when it runs on the bad machine.** It circled among the other nodes, and the job had not
  ended after 90 s. It now stays (0684a28), and a driver that loses two more nodes after such a move goes back.

## Measuring it again

```sh
pytest -k test_packet_loss    # as root
```

That command runs small versions of these trials. For the sizes above, call `run_job` and `lose_only_copy` in
`tests/drills/packet_loss.py`. `TREADLE_LOG=debug` logs each sample that reaches the core.
