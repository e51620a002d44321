# A worker reads its own output pipes

## The problem

What tasks print must reach their driver, and we wanted three things at once. Lines from C code and from child processes
must be included. A task's lines must be on the screen before a script that has its result exits. And the last output of
a worker that crashes must not be lost.

## The options

Only the last option was built (bcb07f2). The other two were judged on paper.

| Option | C code | Ahead of the result | Output before a crash |
|---|---|---|---|
| Replace `sys.stdout` | no | yes | Python's only |
| The node reads pipes or files | yes | no: the result takes a shorter path, so a driver must linger at exit | yes |
| The worker reads its own pipes, and the zygote holds them too | yes | yes, by draining them as a task ends | yes |

## The choice

A worker peeks at its pipes with `tee(2)`, and consumes bytes only after it has sent them. Otherwise, a message that is
followed by `abort()` could be read by the forwarding thread and die with it. The price is a thread in each worker, two
descriptors for each worker in the [zygote](zygote.md), and one `poll` after each task that is not followed by a very
short one.

We compared `quick` builds from before and after that commit, which also added the nodes' history of runs and the check
of Python's version. The machine was saturated by other work, and rates varied threefold between runs of one build,
which would hide a change of 3%. So these are CPU times, summed over the driver, node, zygote and worker, all pinned to
one core, in 30 alternating pairs.

| | before, median | after, median | median of paired ratios |
|---|---|---|---|
| An empty task, in a burst of 100,000 | 10.5 µs | 10.6 µs | 1.007 |
| An empty task, one at a time | 82.9 µs | 80.4 µs | 1.023 |
| `init` and the first task | 146 ms | 137 ms | 1.04 |

Even these times varied twofold. A 700 x 700 main job on four nodes took 0.99 s before and 0.94 s after (medians of 20
pairs).

## Wrong guesses

We looked for a cost in the forwarding of output, and the one clear loss was elsewhere. Importing `Executor`, `why` and
the like with the package made a cold start a fifth slower (the paired ratio of rates was 0.81), because every node's
zygote imports the package. They now load on first use, and the table is from after that change.

## Measuring it again

The script that paired the runs was not kept. This command runs the same three cases, and reports rates in place of CPU
times:

```sh
taskset -c 0 python bench/micro.py tasks_from_one_driver task_round_trips cold_starts
```
