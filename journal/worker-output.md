# Getting what tasks print to their driver

Three things were wanted at once: lines from C code and child processes, a task's lines on the screen before a script
that has its result exits, and the last words of a worker that crashes. The first two options were judged on paper.

| Option | C code | Ahead of the result | Last words |
|---|---|---|---|
| Replace `sys.stdout` | no | yes | Python's only |
| The node reads pipes or files | yes | no: the result takes a shorter path, so a driver must linger at exit | yes |
| The worker reads its own pipes, and the zygote holds them too | yes | yes, by draining them as a task ends | yes |

We took the third. The worker peeks with `tee(2)` and consumes bytes only after it has sent them, since otherwise a
message followed by `abort()` can be read by the relaying thread and die with it. The price is a thread in each worker,
two descriptors for each in the zygote, and one `poll` for each task that is not followed by a brief one.

## What it costs

Before and after the commit that added this, the nodes' history of runs and the check of Python's version; `quick`
builds. The machine was saturated by other work, and wall-clock rates varied threefold between runs of one build, which
says nothing about 3%. So these are CPU times, summed over driver, node, zygote and worker, all pinned to one core: 30
alternating pairs.

| | before, median | after, median | median of paired ratios |
|---|---|---|---|
| An empty task, in a burst of 100,000 | 10.5 µs | 10.6 µs | 1.007 |
| An empty task, one at a time | 82.9 µs | 80.4 µs | 1.023 |
| `init` and the first task | 146 ms | 137 ms | 1.04 |

Even these ranged twofold. A 700 x 700 main job on four nodes took 0.99 s before and 0.94 s after (medians of 20 pairs).

The one clear loss was not in the relay. Importing `Executor`, `why` and the like with the package made a cold start a
fifth slower (paired ratio of rates 0.81), because every node's zygote imports it. They now load on first use, and the
table is from after that.
