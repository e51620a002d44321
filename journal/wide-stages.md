# A stage keeps to few links

> [large-stages.md](large-stages.md) later gave large stages homes of up to 240 nodes, in proportion to their sizes.

## The problem

[Stage maps](stage-maps.md) sent large stripes straight to every node, which halved the quarter night on 100 machines. On 400 the heavy night collapsed:
with full cores a machine sent 16 MiB/s, nodes suspected each other 262,000 times, and two of 41 jobs had ended after 200 s. [The runs](runs/heavy-night.md) have each figure.

A busy core sent 2,000 to 3,000 packets a second whatever was in them. With 400 peers, heartbeats alone were 30% of the packets, and probes and acknowledgements more.
Every commit also waited for the slowest of 400 machines, and a slow machine could not even pay the fixed cost of its peers.

## The options

All figures are single runs on one-core machines. Sets of machines differ by 30%, so only those in one row compare.

| One job alone | Straight to its sinks | Through the grid |
|---|---|---|
| 256 GB on 100: MiB/s that a machine sends; seconds | 54; **64** (99 sinks) | 75; 75 |
| 1 TB on 400, with paced heartbeats: MiB/s; false suspicions in 32 s | 22; 31,402 (256 sinks) | **85; 0** |

So the second hop is cheaper somewhere between 100 and 200 sinks. We chose 128 by interpolation, and did not measure there. The price is that the heavy night
sends 1.5 times its data.

**Pacing heartbeats.** Beyond 64 peers a node pings less often, down to every 2 s, and a heartbeat counts for longer. Suspicion then takes up to 5 s, and giving up still 15.
UDP packets fell from about 860 a second to 200. It was never run without the other changes, and the table shows that it does not rescue a wide stage.

**Shares in proportion to size** (b7e08c00) gave the 1 TB job 197 nodes and each 131 GB job 25, so that all would end together in one hop. The large job moved 45 MiB/s on
each node, which is no better than two hops at 85, and nothing could use the nodes of a job that ended early. A job on the grid can: its links are the same wherever it runs.

**Never widening a home** (d4ff057e) left the quarter night's largest job on 44 of 100 nodes, with 30% idle after the others ended. So stages still spread over a cluster of up to 128.

**A higher priority for the node** (nice -10) lost: 37 MiB/s against 49 on the same 100 machines, and hardly a better p99.

Each of the following was found by logging the homes, or from the busiest machines' timelines. Their separate gains are not known, since every run had other hosts.

| What went wrong | The cure |
|---|---|
| Jobs of small tasks declared demand whenever they had a backlog. Homes moved up to twenty times, and settled on top of each other. | Only stages decide where a home begins. A settled home is announced at once. |
| A small job that was only reading kept a growing share, and the cluster was 45% idle. | It keeps only its home. |
| Makers passed from job to job as quotas changed, so the median node had 321 peers. A cap on their number (ed28191b) did not stop that. | On over 128 nodes, maps that mostly send run only in their home. |
| A stage on the grid that had twelve makers put its stripes on those twelve. All 10,000 readers then waited for them, for over 75 s. | It uses the grid's rows, however few make it. |
| The largest job's driver shared its core with other jobs' stripes, and held up their last maps for 48 s. | No job uses that node. |
| Two hot readers ran one after the other on a node, for 15 s after the rest. | Each gets a node of its own in its column. |

## Wrong guesses

- We expected one hop to win at any width, once stripes filled packets.
- The model has no memory limit, no small tasks and no cost that grows with a node's peers, and did not finish a night of 400 nodes in 200 s. It showed none of the faults above.
- We twice compared runs on different hosts, and took slower hosts for a loss.

## What is left

A job whose home is settled cannot use nodes that come free on a large cluster, unless its maps mostly compute. The median node still has links to 180 others by the night's end.

## Measuring it again

Run `largest` and `heavy` of [bench/night](../bench/night/README.md). 576ca655 reads the width from `K_SINKS`, and logs homes and progress under `K_LOG=2`.
