# Behind a partial partition, move the task or add a replica

> [routing-around-partitions.md](routing-around-partitions.md) replaced this, and the later
> [proxy fetch](proxy-fetch.md), with one router for all traffic.

## The problem

With 40 jobs at once on 400 machines, 16 jobs failed (ae0ead1). About six machines had lost their network tunnels to
most of the others, for half a minute and more, but had kept their tunnels to some drivers. The tunnels' own report
showed that.

So the owners saw nothing wrong. A reader on such a machine was placed elsewhere for one second, and was then sent back,
since that machine was the idlest in its column. And a stripe whose replicas were both on such machines looked healthy
to its owner, so nothing was done about it.

## The options

We tried each option in the simulator. The first two have no commits.

| Option | Result |
|---|---|
| Do nothing (ae0ead1) | The job failed after 18 s. |
| Send the reader to any node but the one where it failed | The reader tried a hundred nodes in turn. |
| Have the holder try other nodes until one takes an extra replica | A holder that can reach one node in thirty cannot find it by trying. |
| **Move the reader, or have the holder send an extra replica to its owner's node** (7c4c338) | The job ended in 8.5 s. |

## The choice

When a task fails to read an input that its owner believes to be healthy, the owner moves the task or has a holder make
an extra replica.

At 7c4c338 all 40 jobs were right on 400 machines. **That run does not prove the fix,** because the tunnels mostly held.
[runs/scale.md](runs/scale.md) has both runs.

## Wrong guesses

We had tested partitions that an owner can see, and had made sure that a partition which it cannot see ends in an error.
We had not asked whether it needed to end in an error.

## Measuring it again

```sh
cargo test --profile checked -p treadle-sim --lib    # includes the scripted partial partitions
```
