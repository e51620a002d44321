# Sharing a busy cluster by node sets

**The problem.** Forty main jobs took 45 s on one cluster of 400 machines, and 18 s when the same machines were divided by hand into
forty clusters of ten. Every job used every machine, so each byte crossed the network twice and each machine started forty workers.

**The decision.** Each node computes the same division of the cluster from a gossiped list of demands. A job's set is a stretch of the
ring of nodes, twice as long as its fair share. A job is confined to its set only if eight or more jobs start within 1.5 s of it, or if sixteen
or more compete. The code is in `node/sharing` and `owner/placement/demand.rs`.

## The options

All figures are seconds on 100 one-core virtual machines. *Equal* is ten main jobs that start together. *Mixed* is twenty jobs of five sizes that
arrive over 12 s. Each figure is one run, and the same run varies by about 15% from one minute to the next. Only the answers of the final
design, in the next section, were all checked against the oracle.

The first comparison was made before the changes in [fresh-pages.md](fresh-pages.md). A job kept the row of nodes that it striped over until a
third of its set had changed.

| How sets are chosen | Equal: slowest | Mixed: mean (slowest) | Commit |
|---|---|---|---|
| No sets | not run | 6.2 (13.6), 5.2 (12.5), 4.8 (11.2) | |
| Plain rendezvous hashing | no job ended in 45 s, on other machines | not run | 9d2c27d |
| Rendezvous hashing with bounded loads | 34.2 | 9.0 (21.5), 10.7 (27.0) | 9d2c27d |
| Stretches of the ring, one share long | 24.9, 25.4 | 9.1 (21.7), 9.6 (22.2), 8.0 (18.8) | 9d2c27d |
| The same, two shares long | 23.6 | 10.4, and two jobs overran | c7cdd1d |
| Three shares; five shares | 26.0; 27.1 | 11.6 (22.3); 10.5 (18.7) | c7cdd1d |
| Ten separate clusters, by hand | 22.3 | | |

The second was made after those changes, with a row that follows every change of the set (e891668), and with TCP's `cubic` in place of `bbr`.

| How sets are chosen | Equal: mean (slowest) | Mixed: mean (slowest) |
|---|---|---|
| No sets | 26.9 (27.3) | not run again |
| Bounded rendezvous | 16.4 (18.7) | 8.3 (19.8) |
| Stretches of one share | 17.4 (19.9) | 7.1, and two jobs overran |
| Stretches of two shares | 18.1 (19.2) | 8.0, and two jobs overran |

**Every kind of set lost to no sets at all on mixed traffic, by nearly a factor of two.** Sets change each time that a job comes or goes, so reducers
fetched most of their bytes anyway. And a job advances at the pace of the slowest node in its row, so nodes that served one job stood idle for
35% of the time, against 10% for nodes that served them all. That is why only jobs that start together, or are very many, are confined. The two counts were
chosen to separate these two runs, and nothing between them was measured.

Stretches of two shares were kept because equal jobs ended within a factor of 1.12 to 1.29 of each other, against 1.20 to 1.50 for one share.
They cost about 10% more CPU. Bounded rendezvous had the best single run, but also the worst, and it sorts every pair of a job and a node each time.
Nodes that lend themselves to owners were not built.

## Result

Release builds, with 2f282e7 and 9bbce51 in turn on the same machines, and every answer right. The lines are in
[bench/night/results/100x1-sets](../bench/night/results/100x1-sets). The night's floor was 5.2 s for the bare exchange plus 1.2 s of the job's own Python.

| | 2f282e7 | Now | Limit |
|---|---|---|---|
| The slowest of ten jobs | 29.2, 28.9, 28.9 | 21.4, 24.8, 20.7; in four later runs 20.4 to 24.8 | 19.3: **missed** |
| Busy seconds of the median machine | 26 | 17 to 19 | |
| The slowest over the fastest | 1.03 | 1.15 to 1.29 | 1.5 |
| Mixed jobs: mean (slowest) | | 5.2 (12.1) | |
| A machine dies at the peak; or runs at a tenth of its speed | | 5.2 s more; 3.6 s more | 6 s more |
| Small tasks beside the jobs, with a machine cut off: p99 | | 375 ms, none missed | 250 ms: **missed** |
| Heartbeat handling, worst p99 of a living machine | | at most 100 ms | 100 ms |
| Small gets while an owner dies with 200,000 waiters: p99 | | 50 ms | 250 ms |
| One job alone, five times | | 2.5 to 2.9, which is twice its floor of 1.4 | |

These limits are set for 400 machines, and **this design has not been run on 400**, because it does not yet meet them on 100.

On one quiet 32-core machine, the slowest of ten jobs of 1,000 x 1,000 on 100 shared nodes took 1.14 times as long as on ten nodes each
(1.09 to 1.20 in three pairs; the limit is 1.15). The first round on a new cluster took 1.19 times, and once 1.58. At 2f282e7 one run gave 1.68.
One job alone is no slower: 1.99 s against 2.07 on one node, and 2.69 s against 2.85 on 32, as medians of warm runs with old and new in turn.

## What is left

- The same build took 16.9 s as ten separate clusters, so sets still cost a quarter more than dividing by hand. Reducers fetch 10 to 15% of their
  bytes, where they should fetch none. We have not found out which results are striped elsewhere. The first jobs to arrive, which think that they are alone, are the main suspect.
- A machine's busy time is now about 37% the virtual network, 35% the node and 25% Python, with no single function above 7%.
- The slow small tasks fall all through the jobs' run, on saturated machines, and not at the cut.

## Wrong guesses

- We expected sets to help all busy traffic, and at first measured only equal jobs.
- We blamed the mixed result on stale rows that overlapped. Rows that follow their sets exactly were no faster.
- We blamed the slowest equal jobs on rows that change as the first jobs end. Keeping the row once most results are made gave 22.9, 23.2 and 21.3 s, against 21.3
  (the commit "Keep a job's row once most of its results are made, unless its set changes greatly").
- `cubic` seemed 10% faster than `bbr`, which paces each packet with a timer. In alternate runs the slowest job took 24.1 and 22.9 s against 24.8, so nodes leave that choice to the machine.

To measure it again, run `many`, `mixed` and `--groups-of 10 direct_floor` of [bench/night](../bench/night/README.md) with `--jobs 10`,
or `python bench/sharing.py equal` on one machine.
