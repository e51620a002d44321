# Throttle the probes between processes

> [failure-detector.md](failure-detector.md) replaced this decision. Processes no longer probe each other, so these
> throttles are gone. Deferred registration remains.

## The problem

Even with [relays](relays.md), the shuffle of puts ended in `OwnerDiedError` with 33 nodes to a core, although nothing
had failed. Counting frames showed three probes for each useful frame. A reducer probed all 400 owners of its inputs for
as long as the slowest took to answer. So reducers that had nothing left to do kept the slowest owner from getting its
core.

## The options

We tried three changes together and apart.

- **Report long frames.** A worker that is in the middle of receiving a long frame says so, and its node answers probes
  for it.
- **Probe only the owners that are awaited.** A process that borrows from many owners probes only those that a read is
  waiting for, and registers with none of them during the read.
- **Space out probes.** Probes are further apart from a process that waits for hundreds of others, and to a node that
  many have connected to.

These runs are of 400 nodes on 12 cores, taken in turn on a machine that others were using. Only the last two rows have
commits.

| Version | Runs |
|---|---|
| No change | All three failed. |
| Report long frames | All three failed. |
| That, and probe only the owners that are awaited | 50, 53, 65 s |
| All three changes (4ff208b) | 43, 38, 43 s |
| **All three, but only workers limit whom they probe, and they still probe every owner each 7 s** (374cba7) | Two runs on a quieter machine took 34 and 32 s, against 32 and 31 s for the row above. |

## The choice

We kept the last row. It was not enough for 40 real machines of 10 nodes each, where the job still failed after 56 s.
[relayed-small-reads.md](relayed-small-reads.md) says why.

About one reducer in ten still registers its references. One registration leads to the next, since a worker releases
nothing until its newer references have been confirmed.

## Wrong guesses

- **We expected that probing only the awaited owners would be enough.** With 50 nodes to a core, the last two changes
  failed three times in three, yet passed with pieces of 128 bytes. A hot reducer's 80 MB is one frame, which is too
  large for [shared memory](shared-memory-arena.md), and its worker heard no probe until the whole frame had crossed the
  socket. [Drivers on slow links](slow-driver-links.md) already had the remedy, which is to report long frames. With
  that, two runs in three finished at 50 nodes to a core.
- **The first version of that rule was wrong,** and a scripted partition caught it. An owner that nobody probed could be
  silent for as long as a read lasted, and whoever then waited for it needed 15 s more.
- **The first version of spacing out probes was wrong too,** and an independent review caught it. A node that had once
  been late was treated as overloaded for good, so its idle owners were suspected between the rare probes. With a later
  partition, 84 of 300 simulated tasks failed. From 330724b, probes were spaced out only while a relay could not reach
  the node.

## Measuring it again

```sh
python bench/starved.py --nodes 400 --cores 12 --size 2000
```
