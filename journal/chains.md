# A wave sends a chain of shuffles back only to its checkpoint

## The problem

At b26e5de2, 25 shuffles that take 420 s on 30 machines never ended while three machines were lost every 120 s. Five shuffles on 100 machines
took 92 s, against 38, when ten were lost in the last stage. A stress test found both by logging each start of a task.

One past stage was [kept after a loss](waves.md). But a task runs where its input stripe is, so the tasks whose results a wave destroys are
those whose inputs it destroys too. Their makers needed the stage before, which had been freed, and so did all the tasks of that stage.

## The odds

A stage has a stripe on every pair of machines, and one lost stripe with freed inputs repeats everything before it.
So what counts is the chance that a tenth of the machines take *any* stripe of a stage. These are computed.

| Where a stripe is | 30 machines | 100 | 400 |
|---|---|---|---|
| On its maker and its reader | certain | certain | certain |
| And on a third machine at random, with four or five tasks for each machine | 58% | certain | certain |
| On both machines of a fixed pair | 10% | 38% | 86% |
| On a fixed circle of three | **0.25%** | 2.4% | 12% |
| On a fixed circle of four | 0 | **0.13%** | **0.9%** |

The further copy that [a cut result gets](further-copies.md) is the second row, so it is no checkpoint for a stage.

## The options

1a769c71 has two cures and a switch. **Past stages** stay, so a wave repeats only the lost machines' share of each. But those reruns come one stage
after another, so their time and the room grow with the chain. **Checkpoints** put the results in use on circles. A wave then repeats whole stages, back to the last.

These are runs of the simulator's `chain`, with modelled cores and unlimited stores. The first column has three seeds, and the others one.

| | 25 shuffles, a tenth lost every 120 s; calm 427 s | Five shuffles, a tenth lost at 30 s; calm 38 s | The same, one machine replaced every 2 s, idempotent |
|---|---|---|---|
| Neither | at stage 10 after 1,200 s | 83 s | no result in 200 s of CPU time |
| Past stages | no result in 200 s of CPU time | 71 s | 81 s |
| Checkpoints | 503 to 522 s | 83 s | 77 s |
| **Both** | **503 to 507 s** | **71 s** | **74 s** |

With past stages alone, each of the long chain's waves needs a round of 4 s for every stage so far, which is up to 100 s of the 120.
Checkpoints alone do nothing for a chain's first 30 s, and more frequent ones would triple what it sends.

| The calm 25 shuffles | Seconds | Bytes sent, over the data | Most stored, in stages of one copy |
|---|---|---|---|
| Neither | 426.9 | 0.91 | 3.5 |
| Both | 428.7 | 1.87 | 10.0 |

## The choice

Both, with a price on each, since most jobs never meet a wave. [The manual](../docs/spot-machines.md#chains-of-shuffles) has the rules.
The rates behind them, 10 MB/s and a twentieth of the time, are judgements and were not tuned.

- **An owner has one chain,** whatever the shape of its graph. A checkpoint is all the chain's results that are in use at one moment, so ragged shuffles and
  the one-input tasks between shuffles need no rules of their own. The price is that unrelated shuffles of one driver stay until the next checkpoint.
- **Reruns add to the chain as first runs do,** so a long recomputation has checkpoints too.
- **No message says that a checkpoint is complete.** The owner reads that from its lists of holders, and asks again for what is missing.
- **A rerun whose inputs are cheap to move takes any idle node.** On real processes the 45 reruns of each stage took two rounds on 90 idle machines,
  because they queued in the grid's columns that had lost most.

## On real processes

These are single runs of a development build, with sleeping tasks, on seven cores of a 32-core machine whose load is given. Every answer was right.

| Case | Aim | Result | Load |
|---|---|---|---|
| 19 shuffles on 30 machines, whose tasks alone take 320 s, lose a tenth every 120 s | 1.6 times the calm time | 388 s. No stage repeated over 12 of its 120 tasks. | 94 |
| Five shuffles on 100 machines lose a tenth in the last, before reruns took idle nodes | 65 s | **66 s.** Each past stage repeated 45 of its 500 tasks. | 40 |
| The same, with that rule | 65 s | **71 and 84 s** | 166, 135 |
| The same chain, idempotent, while one machine is replaced every 2 s | twice the calm time | **In the fifth of six stages at 130 s,** having repeated under a tenth of each. Two earlier runs had not ended either. | 234 |
| A chain of 31 s on 40 machines, one of which is replaced every 2 s | | **In the fifth stage at 150 s,** having run the first three times over | 93 |

So the long chain is cured, and the other two aims are missed. The load hides what the rule for reruns gains. With it, the simulator takes 68 s for a wave in the last stage.
Of that, 15 s is the wait before a task may run twice, and most of the rest is one round of reruns for each stage.

Under steady replacement the simulator ends in 74 s, and real nodes run out of CPU: the hundred used six of the seven cores, and the forty went from one core to
five and a half, with a third of a core in the driver. **That is not traced.** Each loss has every kept stage repaired, and each newcomer has every replica verified,
so what is kept may be part of the cause. A profile of that run on a quiet machine is the next step, and then leaving past stages out of both.

## What is left

- A chain that is bound by its bytes has a checkpoint only every sixty stages or so until its first loss, and keeps no past stages.
- What is kept gives way all at once, and only when a disk is full. The oldest could go first, and sooner.
- A driver keeps nothing for the tasks that it inherits from a worker.

## Measuring it again

```sh
cargo run --profile checked -p treadle-sim -- chain --seed 1
sudo python bench/recovery.py last
sudo python bench/recovery.py churn --every 2
sudo python bench/recovery.py waves --machines 30
```
