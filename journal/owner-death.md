# Why an owner's death can lose data

> [inheritance.md](inheritance.md) replaced part of this decision. A saved object that a worker has returned now
> outlives that worker.

## The problem

The process that creates a future owns its record. The record says which attempt counts, where the replicas are, who has
refs, and how to compute the object again. If that process dies, the bytes may still be on two nodes, but nobody else
knows which attempt was accepted or when the bytes may be freed.

## The options

This entry was written afterwards. Sharding the records by owner was a requirement of the project from the start, so the
first two options were never built or measured.

| Option | Why not |
|---|---|
| Keep all records in a central or replicated service | Every task would pay a round trip to it, and it would be the [head node](no-head-node.md) that Treadle does without. |
| Replicate each record to a second process as it changes | Every task would pay a round trip, and the two processes would need agreement on which of them is the owner after a partition. |
| **A record shares its owner's fate, as in Ray** (a431630) | Chosen. One arbiter for each object needs no consensus. |

## The choice

An owner's death is a typed error, `OwnerDiedError`, and never a hang. Several rules make it rare.

- An owner's identity is its own and not its node's, so a driver outlives its node by
  [moving to another](driver-failover.md).
- A worker that owns objects which others still use is not ended for being idle.
- [Silence is not death](silence-never-kills.md), so a paused or partitioned owner loses nothing.

In single trials on 32 nodes, the last waiter was told 0.1 s after an owner's process was killed. When the owner's node
was killed, frozen or partitioned off, the last waiter was told after 14.8 to 15.8 s.

Three things still die with their owner: a record that is pending, an object that no living caller has acknowledged, and
the actors that the owner created. When a driver dies, its job ends.

## Wrong guesses

We took this rule to be acceptable for saved objects too. But maps that `put` their pieces and return the refs are
common. At 2f282e7, one kill during such a job gave `OwnerDiedError` in 14 of 17 runs, although every piece had been
reported as saved. A saved record never changes, so copying it needs no agreement. That observation led to
[inheritance](inheritance.md).

## Measuring it again

```sh
pytest -k test_every_waiter_is_told_of_a_lost_owner_in_thirty_seconds    # as root
python bench/storms/node_death.py
```
