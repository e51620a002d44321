# The simulator judges errors by what really happened

## The problem

At 2f282e7 the simulator's seeds passed, while single faults lost saved data and hung jobs on real clusters. The
simulator did not inject those faults, and its checker would have excused most of them anyway.

The old checker knew only which faults had been injected. It accepted an error if some fault *might* have caused it:

- A partial partition was marked "beyond the promises", which excused lost data, dead actors and late errors anywhere.
- Any two faults within 30 s excused a permanent loss, even if the first had destroyed nothing.
- A task's error was excused by a fault at any earlier time, and every fault, even a node joining, restarted the 30 s.
- An owner's death excused the loss of all that it had made, and any ref that a rerun had touched could be lost.

## The options

Only one design was built (3fbe248). Narrowing each excuse in turn was rejected without being tried, because a list of
faults cannot say whether both replicas of one object were on the nodes that were struck.

## The choice

The simulator now looks into every store and every owner once a second, around each fault, and before an error is
judged. It also notes where each attempt is sent. So its checker has the history of each piece's replicas and of who
could reach whom, and it ignores the cause that an error itself names.

- **An error passes only by naming one clause** of the promises' list of exceptions. A search prints how often each
  clause was used.
- **An error that is not final** needs a fault that really stood between that reader and the owner, or every replica,
  within the last 5 s. That is the time allowed for healing. Once every fault has ended, the drivers read such objects
  again and again until they get the value or a final error.
- **A final loss** needs the last replica to have been destroyed by a fault, within 32 s of an earlier one (30 s and 2 s
  to copy), or while damage was undetected, or while no second node could take a copy. A replica that the runtime
  deleted excuses nothing. Neither does a drain, nor a restart that waited for the restarted node to say that it was
  ready.
- **Retries are counted by attempt.** An attempt may cost one only if a fault struck the node that it was sent to.
- **The 30 s** run from the fault or from the start of the wait, and stop only while the waiter itself is paused.

Seeds from 3,000,000,000 have the new faults, and seeds from 4,000,000,000 have a silence of over an hour. Lower seeds
draw the same clusters and faults as before.

### The old core fails

These are the strict rules and the new faults on the core of 2f282e7. The table counts the seeds from 3,000,000,000 to
3,000,004,999 in which only one kind of fault had been injected. The last column is the same seeds at 92de07d.

| Fault | Failed at 2f282e7 | An example, and what went wrong | Failed now |
|---|---|---|---|
| A remote driver's link drops | 113 of 190 | 3000000020: its job was ended | 0 of 180 |
| Drains, one after another | 44 of 188 | 3000000116: a returned object died with its worker | 0 of 188 |
| Rolling restart | 34 of 211 | 3000000666: a rerun was given a freed ref | 0 of 208 |
| Large packets are dropped | 31 of 206 | 3000000060: the job hung | 0 of 203 |
| Two kills while the driver is paused | 24 of 206 | 3000000721: nobody repaired, and both replicas went | 0 of 205 |
| A frozen worker | 24 of 214 | 3000000785: the job hung | 0 of 211 |
| Transient I/O errors | 20 of 176 | 3000000050: an intact replica was deleted | 0 of 175 |
| 30% of packets are dropped | 15 of 213 | 3000001327: a reader had no answer in 30 s | 0 of 209 |
| A machine is cut off | 8 of 198 | 3000000891: a task failed for good | 0 of 198 |
| A machine is powered off | 6 of 199 | 3000000226: the driver tried only that machine's nodes | 0 of 197 |
| A paused driver | 6 of 197 | 3000000300: a call to its actor failed for good | 0 of 197 |
| A node is cut off | 5 of 205 | 3000000446: a task tied to it failed for good | 0 of 203 |
| One pair of nodes is partitioned, or any other partition | 9 of 441 | | 1 of 440 |
| TCP is dropped and UDP passes | 4 of 200 | 3000003366: a task tied to the node failed for good | 0 of 200 |

| Seeds | Failed at 2f282e7 | Failed now |
|---|---|---|
| 5,000 from 3,000,000,000 | 618 | 3 |
| 7,000 from 0, whose faults are the old ones | 215 | 0 |
| 200 from 4,000,000,000 | 151 | 1 |

In the last range, all 101 seeds with an hour's partition took a living node for dead, all 50 with a vanished machine
kept it on the membership list, and the 49 with a paused driver passed. The commonest failure of the first two ranges,
316 seeds, was the loss of a returned object whose worker had died. That needs no fault, since a timeout kills a worker
too, so it adds a seed or more to most rows above. The old core was run before the last few corrections to the rules,
which moved the new core's count by 5 seeds in 12,200. Not every failing seed was read: a few of each kind were.

### Bugs that the strict rules found

- A loss was declared for a whole result, though only one stripe had no replica. Intact pieces were lost for good.
- A task was run again after the refs inside its arguments had been freed.
- A task that was tied to a silent node was given an error.
- A driver with no node was told that a small value in its own memory was out of reach.

### Seeds that still failed at 92de07d

- 3000003150 and 3000004934: a driver behind a forwarder attaches four times a second to a node that tells it to move
  away. Meanwhile a worker that needs that driver has no answer in 30 s.
- 3000002029: a task that no node can run has inputs of a worker that was given up on, and its waiter is not told.
- 4000000136: after an hour's partition has healed, a worker keeps pins and records that nobody holds.

### What it still cannot see

Links have no bandwidth, so a repair is nearly instant, and the rolling restart of a large store needs a real cluster.
Memory use is not modelled, and neither is how much a fault slows a job short of a 30 s stall. An error is demanded in
30 s for a pending object only when no route at all is left; behind a partial partition or packet loss, the rules for
ready objects and for stalls apply instead.

## Wrong guesses

The first version also failed seeds for things that the promises seemed to allow. We found each by reading the failing
seed, and added the allowances that are listed below. The allowances for an unlisted replica, a lossy node and a frozen
actor were [later removed](unlisted-excuses.md).

- One flipped byte invalidates the whole replica of a result, and not only its piece.
- A replica that a repair has made, and that the owner has not yet heard of, cannot be counted on.
- A process takes its node's verdicts, even those from before it started, moved there or woke up.
- A driver must leave a node that is cut off, but the promises do not make it leave one that only loses packets.
- A call to a frozen actor, and a task that is tied to a silent node, have lost nothing and may wait.
- A driver cannot connect to a node that it has never heard of.

One rule was too lax, and the counts showed it. "Slow rerun" excused 12,977 errors in 2,000 seeds that had hardly any
reruns, because the freed input of a failed task has no replica either. It now needs a rerun that is really wanted.

## Measuring it again

```sh
cargo run --profile checked -p treadle-sim -- search 5000 --from 3000000000
cargo run --profile checked -p treadle-sim -- search 200 --from 4000000000
cargo run --profile checked -p treadle-sim -- replay 3000000020
```
