# Occasional short tasks stay on their driver's node

> [saturated-machines.md](saturated-machines.md) replaced the rules about the gap between tasks and the length of a queue
> with one rule for a trickle of short tasks.

## The problem

On 40 one-core machines, other analysts' small tasks had a p99 of 375 and 287 ms beside one main job, against a limit of
250 ms. The slow tasks came in bursts. Each burst began when two of one driver's tasks overlapped. The second went to
another node, where it waited for a worker to be forked and for the stripes on that connection. Its lateness then made
the next task overlap too.

## The options

Only one design was built (6db7caf), with two settings. The runs are single, and were made on different sets of
machines. The p99 now counts only tasks that were due while a job ran.

| Setting | p99 beside one job | p99 beside 40 jobs |
|---|---|---|
| Up to 4 short tasks wait for a busy node | 88 ms | 3.7 s |
| Up to 16 wait | 86 and 85 ms | 7.8 and 10.7 s |

Letting 16 wait seemed to be worse, so the number is 4 again (4991192). That was not run again, and the data path had
changed between the two rows as well.

## The choice

- A driver's tasks start on its own node, unless that node has more drivers than CPUs. Occasional short tasks wait there
  for a worker that is already running.
- Whether a function is short is judged by the least time that it has lately taken, since one turn that was lost to the
  kernel made the mean long.
- Forty jobs no longer all ran at once on one core. Beyond three, they took turns. That took the p99 beside them from
  5.6 to 3.7 s, and the median from 182 to 135 ms. We did not find where that median is spent.
  [extra-slots.md](extra-slots.md) later replaced this rule.

**Beside 40 jobs, the limit of 250 ms was still missed by far.**

## Wrong guesses

We guessed that small tasks were only waiting behind stripes on the same connection.
[A separate connection](bulk-connection.md) was not enough.

## Measuring it again

Run `headline` and `troubled` from [bench/night](../bench/night/README.md).
