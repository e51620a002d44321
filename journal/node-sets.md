# Sharing a busy cluster by node sets

> [stage-maps.md](stage-maps.md) later replaced the rows, and [sharing-by-size.md](sharing-by-size.md) the rule about batches.

## The problem

Forty main jobs took 45 s on one cluster of 400 machines, and 18 s when the same machines were divided by hand into forty
clusters of ten. Every job used every machine, so each byte crossed the network twice and each machine started forty workers.

## The options

All figures are seconds on 100 one-core virtual machines. *Equal* is ten main jobs that start together. *Mixed* is twenty jobs of
five sizes that arrive over 12 s. Each figure is one run, whose answers were not checked. A run varies by about 15% from one
minute to the next. The first comparison was made before the changes in [fresh-pages.md](fresh-pages.md).

| How sets are chosen | Equal: slowest | Mixed: mean (slowest) | Commit |
|---|---|---|---|
| No sets | not run | 6.2 (13.6), 5.2 (12.5), 4.8 (11.2) | |
| Plain rendezvous hashing | no job ended in 45 s, on other machines | not run | 9d2c27d |
| Rendezvous hashing with bounded loads | 34.2 | 9.0 (21.5), 10.7 (27.0) | 9d2c27d |
| Stretches of the ring, one share long | 24.9, 25.4 | 9.1 (21.7), 9.6 (22.2), 8.0 (18.8) | 9d2c27d |
| The same, two shares long | 23.6 | 10.4, and two jobs overran | c7cdd1d |
| Three shares; five shares | 26.0; 27.1 | 11.6 (22.3); 10.5 (18.7) | c7cdd1d |
| Ten separate clusters, by hand | 22.3 | | |

After those changes (e891668), the slowest equal job took 27.3 s with no sets, 18.7 with bounded rendezvous, 19.9 with one share and
19.2 with two. The mixed jobs' mean was 7.1 to 8.3 s with every kind of set.

**Every kind of set lost to no sets on mixed traffic, by nearly a factor of two.** Sets change each time that a job comes or goes,
and nodes that served one job stood idle for 35% of the time, against 10% for nodes that served them all.

### Why reducers still fetched 10 to 15% of their bytes

We traced every placement of ten jobs on 100 local nodes, and counted each reducer's inputs by where they were.

| Share of all bytes that were fetched, because | Before | After, two shares | After, one share |
|---|---|---|---|
| The result was striped over another row than most of its job's | 4.8% | 6.4% | 6.1% |
| The reducer was placed away from most of its inputs | 20.2% | 2.0% | 0.5% |
| The reducer was recalled | 0.6% | 0.4% | 0.0% |
| CPU seconds of a warm round | 114 | 115, 112 | 92, 98 |

A job's first results are made before it has heard of all the other jobs, and so are striped over another row. The owner sampled eight
inputs of each reducer, and chose the least loaded node that had any of them. That was nearly always a node of the abandoned row, so
7% of misplaced results drew away up to half of the reducers.

## The choice

The code is in `node/sharing`, and in the owner's placement.

- Each node computes the same division of the cluster from a gossiped list of demands. A job's set is a stretch of the ring of nodes,
  **one share long**. Two shares cost a fifth more CPU, and twice the workers.
- **A reader goes to the node that has most of its inputs,** and stays there ([saturated-machines.md](saturated-machines.md)).
- **A job keeps its row until the stage ends,** unless it is early in the stage or its set has grown greatly.
- **Jobs are confined when their shares can be expected to last.** Jobs that start together are a batch, and batches come and go
  independently. So n jobs in b batches are confined if n is at least four times the square root of b. That is four jobs
  together, or sixteen apart. All jobs decide afresh when one arrives, because a confined job starves beside jobs that are not.

## The result

These are release builds on the same 100 machines, with 9248989 first and 5c3cc65 five minutes later. Every job that ended gave the right answer.
The lines are in [bench/night/results/100x1-stable-rows](../bench/night/results/100x1-stable-rows). The night's floor was 6.7 s for the bare
exchange plus 1.6 s of the job's own Python. "Over" means that the run's time was up and the job was stopped.

| | 5c3cc65 | 9248989 | Limit |
|---|---|---|---|
| The slowest of ten jobs | over 34 | over 28, 26.2, over 28 | 25.0: **missed** |
| The median job | 29.4 | 26.7 (the cluster's first jobs), 20.3, 22.5 | |
| Busy seconds of the median machine | 23.6 | 22.1, 18.1, 18.1 | |
| Bytes fetched over bytes pushed | 27% | 10%, 8%, 8% | |
| The slowest over the fastest | | 1.4 in the one run that ended | 1.5 |
| Ten separate clusters: median (slowest) | | 15.9 (20.6), busy for 14.4 s | |
| Small tasks beside the jobs, with a machine cut off: p99 | | 65 ms, none missed | 250 ms |
| The slowest job in that run | | 37.0 | |
| The slowest job when a machine dies; or runs at a tenth of its speed | | 25.6; 30.4 | 6 s more |
| Mixed jobs: mean (slowest) | 10.3 (19.7) | 9.5 (17.4) | |
| Five jobs together, which neither build confined | 15.2 | 18.2 | |
| One job alone, five times | | 3.1 to 3.4, on a floor of about 1.7 | |

On faster machines, 9bbce51 took 20.7 to 24.8 s against a limit of 19.3, and small tasks had a p99 of 375 ms
([100x1-sets](../bench/night/results/100x1-sets)). The limits are set for 400 machines, and **no design with sets has been run on 400.**

Two changes were made after this run, because of it, and **neither has been measured on 100 machines.**

- The five jobs' drivers took 0.2 to 0.5 s to start, which seems to have made them two batches. Jobs that arrive at four a second or more now count as one.
- One slow machine was among the busiest in every run of ten jobs. In one run it gained links to all 99 others, and the other machines that
  ended late did not. We take it that its reducers were all taken at once by the nodes that other jobs had left, and that it then had to send all their
  inputs. A node now keeps its readers for as long as they are brief, however slowly it gets through them. With this change, one job on ten other
  machines took 20.7 s as their first, and then 20.0 s with one machine at a tenth of its speed.

On one quiet 32-core machine, the first round of ten jobs on 100 shared nodes took 1.02, 0.93 and 1.10 times as long as on ten nodes each,
where the limit is 1.15. The second round took 1.02, 1.13 and 1.10 times. At 5c3cc65 the first round took 2.13, 1.26 and 1.12 times. Part of that gain is
that ten nodes each took 7.2 s where they had taken 6.6, which is within the range of the earlier runs.

## What is left

- A machine is still busy for 3 s longer than in a cluster of ten. It fetches 8% of its bytes, starts four or five workers where it would
  start one, and has links and heartbeats to 37 peers where it would have nine. We have not measured what each of these costs.
- The first jobs to arrive think that they are alone, and start workers on every node. A driver that starts a second late makes every row change.
- Every node of a row takes an equal stripe, so a job cannot end before its slowest machine has received one.
- Jobs whose starts are spread over several seconds are not confined unless there are sixteen.

## Wrong guesses

- We expected sets to help all busy traffic, and at first measured only equal jobs.
- We blamed the mixed result on stale rows that overlapped. Rows that follow their sets exactly were no faster.
- We thought that the fetched bytes were the misplaced results themselves. Four fifths were reducers that had followed them.
- `cubic` seemed 10% faster than `bbr`. In alternate runs there was no difference, so nodes leave that choice to the machine.

## Measuring it again

Run `many`, `mixed` and `--groups-of 10 direct_floor` of [bench/night](../bench/night/README.md) with `--jobs 10`, or
`python bench/sharing.py equal` on one machine.
