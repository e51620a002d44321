# A reader that reaches no holder fetches through the owner's node

> [routing-around-partitions.md](routing-around-partitions.md) replaced this with one router for all traffic.

## The problem

The [black-box check](runs/black-box-check.md) found a borrower's `get` that failed after 19 s. The reader's node was
partitioned from the nodes that held the value, but the value was safe, and its owner could reach both sides. Only the
owner's own tasks had [a way round such a partition](extra-replica.md).

## The options

We weighed two options, and built only the second (6147e2f).

- **The reader tells the owner, which has an extra replica made.** But the holder cannot know which nodes the reader can
  reach. A stripe may have only four holders, however many readers are partitioned off. The replica also needs room, and
  `copies=1` forbids it.
- **The reader's node fetches through the owner's node.** The owner's node must be able to reach a holder, or the owner
  would already be recovering from a loss. And a borrower must be able to reach the owner's node anyway. This needs one
  new message and changes no record, and gets, tasks and actors' calls all gain it at once.

## The choice

The danger is that holders which are merely slow could turn all of a job's reads onto its driver's node. So a node uses
the proxy only when every holder has been silent for 10 s. We did not try a shorter wait. These are single runs on a
busy machine.

| | Before | Now |
|---|---|---|
| Real processes: a borrower's get and tasks, and the owner's tasks and calls, for 32 objects that cannot be made again | `ObjectFetchTimedOutError` | all read in 10.3 to 11.0 s |
| Simulated: 21 nodes get one object of 1 MiB | the error, after 18.0 s | the owner's node fetches it once and sends it twice; the readers pass it on |
| Simulated: 50,000 tasks of a borrower, on one node | the error | one fetch |

### What is left

The proxy is not used when one holder is behind the partition and the other answers but has a stalled disk. And failed
reads are counted by reader and holder, so a queued task can be failed because of reads of another owner's object, for
which no proxy would work.

## Wrong guesses

- **We nearly missed an interaction with long gets.** A long `get` that is held up reads ahead every 2 s, to test
  objects that have only silent holders, and throws the bytes away. That was cheap while such a read could only fail.
  With a proxy it would have fetched all the rest of the `get` again and again, so the proxy is tried once for each
  owner. That one read may be slow: when it took 40 s, a loss further on in the list went unreported for over 30 s. The
  `get` now looks for failures meanwhile, and is told in 15 s.
- **At first nothing bounded what the proxy held.** With a store of 64 MiB, the owner's node grew to 1,011 MiB for one
  slow reader's `get` of 1,000 MiB. From 0bdb131 each reader's node asked for about 4 MiB at a time. The sum still grew
  with the number of readers, until [byte credit](byte-credit.md) bounded it.
- **The 10 s were counted for each holder, from when that holder was first tried.** Among 72 nodes, the black-box check
  timed a first read at 19.3 s. A reader that has lost nearly all its peers assumes that it is overloaded itself. It
  waits 8 s for the first holder, and does not connect to a second until it has given up on the rest. The simulator
  showed a worst case of 25.3 s. Using the proxy for any suspect holder, once most peers have been silent for 10 s,
  brought that only to 17.5 s, since an untried holder is not suspect. Using it for untried holders too gives 10.0 s
  (d8765a1).
- **That rule then held for the whole hour in which vanished nodes are still monitored.** Two minutes after 12 of 24
  nodes had gone, a partition of 4 s from a holder sent a whole read of 32 MiB through the owner's node. Since 3a43efa,
  silence of over a minute no longer counts. The price is that a first read which comes later than that in a partition
  takes 10.0 s, and not 2.3 s.

One fault test had to change with this decision. [runs/test-reviews.md](runs/test-reviews.md) has its review.

## Measuring it again

```sh
pytest -rP -k test_every_reader_gets_round_a    # as root
```
