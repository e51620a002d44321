# Small reads go through relays too

> [failure-detector.md](failure-detector.md) later removed the probes between processes that are counted here.

## The problem

With [relays](relays.md) and [throttled probes](probe-throttling.md), the shuffle of puts still failed on 40 real
machines of 10 nodes each. Two nodes were given up on, and their machine had 1,748 connections against a median of 681.
We had each node log its connections, reads and frames, and found three things.

- A hot reducer's pieces are twenty times as large as the others, so about 300 of its 2,000 are over 64 KiB and are in a
  node's store. A fetch between nodes always used a direct connection. So the reducer's node connected to 210 to 290
  others at once, and as many connected back to send the bytes.
- Probes over a direct connection were not throttled. Each of those peers probed the node and its worker twice a second.
  One such node received 5,000 to 15,000 probes in eight ticks, against at most 1,000 packets of reads, and those ticks
  took up to 13 s.
- Handshakes took up to 9 s. When two nodes connected to each other at once, the slower handshake looked like a
  reconnection, so a good connection was closed and opened again. That happened about 300 times in one run, and two
  nodes of one machine went 15 s without a round trip.

## The options

We tried three changes.

- **Order connections** by when their handshake began (a202406).
- **Relay reads** of under 1 MiB (54fe6f3).
- **Back off** unanswered probes in each channel (0773221).

The machines were faster on the day of the comparison, and the old code finished in 39 s. So we had a real-time process
take 45% of every core but the driver's. These runs are on the same 40 machines, with one seed, and each that finished
had the right answer. The machines' network runs through tunnels that use the same cores. Most rows are single runs, and
most combinations have no commit of their own.

| With 45% of each core taken | Result | Probes and answers for each fetch |
|---|---|---|
| No change, with the driver's core taken too | **`OwnerDiedError`**; 815 give-ups, mostly of two workers | 8.4 |
| Relay reads, with the driver's core taken too, which at times held the job back | 86 s | 1.8 |
| All three, with the driver's core taken too | 83 s | 3.6 |
| Order connections | **`OwnerDiedError`**; 53 give-ups, all of a worker on a hot reducer's node | 4.0, until then |
| Order connections, and relay reads | 104 s | 8.0 |
| All three, as first tried | 61 s | 3.6 |
| **All three, with backoff in place of the earlier rule for a process that waits for hundreds** | 50 s; as kept, with no logging, 40 and 54 s | 5.1 in the first |
| The same as the run of 50 s, but with no throttle on relayed probes | 54 s | 4.8 |

## The choice

We kept all three changes. Relaying the reads is the cure, and backoff makes it cheaper. Times vary a lot from run to
run, so the last three rows cannot be told apart. With no CPU taken, the job was right too, in under a minute. The
[main job](main-job.md) took 10.4 to 12.9 s, against 8.0 to 12.2 s on other days.

**With 58% of each core taken, the job still failed** with `OwnerDiedError`. The first give-up came 42 s into the reads,
or 33 s without the throttle on relayed probes. So we kept that throttle, and also the rule that limits whom a worker
probes. We had hoped for a single rule.

Probes were still most of the frames. And a `get` that misses one stored piece, because both its holders are suspect,
reads all its pieces again.

## Wrong guesses

- **We guessed that everyone had fallen back to connecting to a node that was behind.** In fact that node had connected
  to them.
- **The first version of the backoff was wrong,** and a scripted partition caught it. A probe waited out its backoff
  after the route had changed, and a read took 8.8 s where the test allows 7.5 s. The backoff was then reset when the
  route changed or the peer was back. After 10 s, probes went at every heartbeat, since a healed partition must be seen
  at once. The backoff is also reset for each new connection (4638f00), since a connection that breaks at 8 s takes the
  last probe with it. Over 28 partitions of about 7 s among five nodes, the slowest read ended 4.1 s after the heal
  without that reset, and 2.0 s with it.
- **The first version of relayed reads slowed the [proxy fetch](proxy-fetch.md),** and an independent review caught it.
  A holder sent a large answer over a broken direct link, while a relay went on telling the reader that the holder was
  alive. In the simulator the first read took 21.3 s in place of 12.0 s. Since 7a9eb8e the holder says through the relay
  that it is answering directly, and the read takes under 15 s again. That change came after the runs above.

## Measuring it again

Run `puts` from [bench/night](../bench/night/README.md) on 40 machines, with `--nodes 10`. The program that took part of
each core is not in the repository. On one machine, this is the nearest trial:

```sh
python bench/starved.py --nodes 400 --cores 12 --size 2000
```
