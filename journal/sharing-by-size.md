# Jobs keep their homes, and far larger jobs yield

> [large-stages.md](large-stages.md) later made homes lists of nodes, and gave the largest stages a layout of their own.

## The problem

[Node sets](node-sets.md) were laid end to end, so all of them shifted whenever a job came or went. They lost on mixed traffic, and a
rule about batches confined only jobs that had started together. Once [data no longer followed the set](stage-maps.md), that rule could
go, but the shifting did new harm. On 100 real machines (c0ec7bfd), some nodes took the stripes of two equal jobs and others of none,
and four jobs of ten ran past 26 s. In the quarter night, large jobs' maps moved onto the nodes that small jobs were waiting for, and
those took 35 to 72 s, where the limit is 30.

## The options

The figures are seconds in the model of 100 machines that [stage-maps.md](stage-maps.md) describes, one run each.

| Twenty mixed jobs that arrive over 12 s | Mean | The last ends |
|---|---|---|
| ce3a812a: every job on every node, through the grid | 10.0 | 30.9 |
| Maps on every node, and stripes to a share | 13.2 | 25.1 |
| Maps and stripes on every node | 16.2 | 26.7 |
| Equal shares that shift | 8.3, 8.9 | 24.3, 24.9 |
| The same, with maps on two shares | 9.9 | 23.7 |
| Least remaining work first: weights inverse to the bytes left, within a factor of four of the mean | 9.0 | 28.6 |
| Equal shares; and least remaining work, if no map ever moves | 7.5; 8.2 | 23.3; 27.9 |
| **Homes** | 7.6 | 24.3 |

Least remaining work (c0ec7bfd, with `SRPT=1`) gives nodes to jobs that are too brief to use them, and changes every set whenever a job has halved.
On real machines it ended 13 jobs in the run's time, where equal shares ended 15.

| The quarter night | Small jobs: mean | The slowest | The night |
|---|---|---|---|
| Homes, with equal shares | 24.6 | 28.1 | 125.5 |
| **The same, and far larger jobs yield** | 20.8 | 26.4 | 124.6 |
| The same two at half the size, with another seed | 12.8; 12.6 | 15.9; 22.3 | 63.4; 61.1 |

## The choice

The code is in `node/sharing`.

- **A job's *home* is the stretch of the ring that takes its stripes.** Owners gossip it once it is settled. A newcomer takes the
  stretch with least load, and each job takes the nodes for its tasks from its own home first.
- **Shares are equal, but a stage with over five times the bytes of its user's median stage keeps a quarter of its weight.** That is the bound on starvation.
  Sizes are those of whole stages, so they do not change as jobs advance. What a job yields goes only to its own user's jobs.
- A job that has only readers left lends its nodes to the others, unless one of those is far larger.
- On over 64 nodes, a stage's first tasks go one to a slot. Two large jobs that started first had left four seconds of work on every node.

**The price.** Two competing jobs now always divide the cluster, so a job that stalls leaves its nodes idle for up to half a second.
A job that starts over a second after others have filled the ring shares a home with one of them.

## Wrong guesses

- We expected least remaining work to halve the mixed jobs' mean, as it does for one server.
- We first compared jobs by the bytes that they had left, to a factor of two. Those figures were stale by as much, so equal jobs took each other for small.

## Measuring it again

```sh
cargo run --release -p treadle-sim night mixed 100
```
