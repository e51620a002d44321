# A node's id says which zone it is in

## The problem

Two replicas on two machines can still be in one rack or one spot pool. With three zones, a third of all objects had both in one, so the loss of a zone
destroyed a ninth of them.

## The options

A stripe's second holder is not stored. Every reader and owner computes it from the record's striping, as the stripe's own node unless that would fail together with
the record's maker. So that test must give the same answer everywhere, even for a node that has died or that gossip has yet to mention.

| Option | Why not |
|---|---|
| Look the zone up in the membership | Two processes can disagree, and would look for a stripe in different places. |
| List each diverted stripe as moved | That is a third of all stripes, in every report and input list. |
| Put zones in the striping | It serves stripes, but repairs, node sets and the job history would each need a look-up too. |

None of these was built.

## The choice

The id already has 24 bits for the machine. A node with a zone gives 13 more to a hash of the zone's name, and keeps 26 random ones. The hash is a polynomial modulo a
prime, so names such as `us-east-1a` and `us-east-1b` never collide. A node whose zone does collide with a running member's refuses to join.

Another machine comes first, and another zone second. A commit waits for a zone that is only suspect. It does not fail because the other zones are full: it
settles for another machine, and the planner moves a copy when it can. The ring alternates between zones, so every stretch of it, and so every job's share, has several.

## What it costs

A stripe whose reader is in its maker's zone is pushed to a neighbour in another zone, and is fetched later. That is 1/Z of the data, sent twice. These are single runs of
`bench/waves.py` on 24 nodes, on four cores of a busy machine. Its tasks sleep, so a shuffle that is bound by its network would lose as much time as it gains bytes.

| | Seconds | Pushed / data | Fetched / data |
|---|---|---|---|
| No zones | 62.5 | 1.00 | 0.00 |
| Three zones | 64.7 | 1.00 | 0.29 |
| Three zones, and one vanishes during the reduces. The maps have `max_retries=0`. | 81.7 | 1.37 | 0.36 |

A cluster without zones pays one test of a bit.

## What is left

- Nodes that start at the same moment, and do not yet know of each other, are not checked for colliding names.
- A small value lives only in its owner's memory, so it goes with its driver's zone.

## Measuring it again

```sh
python bench/waves.py calm reduces --zones 3 --lose-zone
PYTHONPATH=tests python -m check run --zones 3 --nodes 6 --seconds 300 --only wave lose-zone
```
