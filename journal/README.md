# The journal

This journal records why Treadle is built as it is. Each entry is one decision, under the same headings: the problem and
how we knew of it, the options with their numbers and commits, the choice, our wrong guesses, and how to measure it
again. An entry describes the system as it was at the commits that it names, and says at its top if a later decision
replaced it. [Logs of runs](#logs-of-runs) keep the measurements and failures that belong to no single decision.

To add an entry, copy those headings, keep to 150 lines, and add a row below. Say so if only one design was built, if a
losing design has no commit, or if a comparison had fewer than three alternating runs.

Start with [the main job](main-job.md), [a record for each task](record-per-task.md),
[where the second copy goes](second-copy.md) and [no head node](no-head-node.md). The
[words that the entries use](#words-that-the-entries-use) are explained at the end of this page.

## Foundations

| Entry | Decision | What settled it |
|---|---|---|
| [main-job](main-job.md) | Tune for one shuffle of 4 million futures. | Ray took 206 to 270 s for it, against 4.3 s when it was rewritten by hand. |
| [record-per-task](record-per-task.md) | Keep metadata for each task, not each object. | The driver peaks at 243 MiB, against Ray's 21 GiB. |
| [no-head-node](no-head-node.md) | No node decides for the others that a node is dead. | A gossip library accused 737 of 900 healthy nodes after a partition. |
| [re-entrancy](re-entrancy.md) | The core is a state machine that takes no callbacks. | No rival was built. Ray's queued callbacks each waited 5.7 s. |
| [readiness-batches](readiness-batches.md) | Notifications are batched as they pile up, with no timer. | 851 packets for a million results, and 0.26 ms against a timer's 10.75 ms for one. |

## Keeping data safe

| Entry | Decision | What settled it |
|---|---|---|
| [second-copy](second-copy.md) | The second replica is the shuffle's first hop. | 5.63 s on 400 nodes, against 10.2 s with a buddy replica. |
| [checksum-covers-the-id](checksum-covers-the-id.md) | A checksum also covers the object's id. | A swapped spill file was returned as the wrong object. |
| [inheritance](inheritance.md) | The driver inherits the saved objects of a dead worker. | One kill failed 14 of 17 runs before. |
| [repair-by-holders](repair-by-holders.md) | Nodes replace lost replicas without the owner. | With the driver paused, two kills lost 185 of 500 objects before, and none after. |

## Detecting and surviving failures

| Entry | Decision | What settled it |
|---|---|---|
| [failure-detector](failure-detector.md) | There is one failure detector, between nodes. | False suspicions on a starved machine fell from up to 326 to at most 1. |
| [silence-never-kills](silence-never-kills.md) | Only proof of death, or an hour, deletes anything. | One dropped connection ended a healthy job after 10 s. |
| [one-deadline](one-deadline.md) | A waiter is told 20 s after its source was last good. | 8 s of detection and 22 s of rerun missed the promise of 30 s. |
| [transient-losses](transient-losses.md) | A loss that may be temporary is never a task's result. | A job survives a driver's pause of 60 s. One of 20 s used to fail it. |
| [transfer-progress](transfer-progress.md) | TCP's own counters show which links lose packets. | A lossy node adds at most 3.6 s to a job. It used to stall one for over 90 s. |
| [slow-machines](slow-machines.md) | A node tests its own speed, and slow transfers are hedged. | A slow node adds 2.8 s to a job, against 12.3 s. |
| [disk-monitor](disk-monitor.md) | One monitor judges a disk by its progress. | The old allowance passed 30 s with over 240 MiB of I/O outstanding. |

## Networking

| Entry | Decision | What settled it |
|---|---|---|
| [byte-credit](byte-credit.md) | Reads are served under a budget of bytes. | A node that serves 2.7 GB peaks at 58 MiB, against 2,604 MiB. |
| [drivers-machine](drivers-machine.md) | A busy driver's packets share writes, and its node gets no work. | 1,423 writes against 3,518, in the simulator. |

## Scheduling

| Entry | Decision | What settled it |
|---|---|---|
| [placement](placement.md) | Owners push tasks to nodes, and nodes do not pull them. | Tasks of 1 ms take 1.55 times the ideal, against 1.98. |
| [extra-slots](extra-slots.md) | A node has a fixed pool of slots beyond its CPUs. | Forty jobs run 10 long tasks on 8 CPUs, against 26. |
| [node-sets](node-sets.md) | Many jobs that start together divide the cluster. | The slowest of ten jobs takes 20 to 25 s, against 29 s. |

## Memory and disk

| Entry | Decision | What settled it |
|---|---|---|
| [store-memory](store-memory.md) | Buffers come from a pool of small pages. | Fresh huge pages fill at 0.45 GiB/s, against 2.7 GiB/s. |
| [fresh-pages](fresh-pages.md) | Backup replicas spill early, and freed pages are kept for 7 s. | A node's CPU time for a job fell from 5.31 to 4.38 s. |

## The cost of a task

| Entry | Decision | What settled it |
|---|---|---|
| [object-refs](object-refs.md) | Refs are hidden from Python's garbage collector. | 4 million refs take 0.40 s to make, against 3.02 s. |
| [shuffle-of-puts](shuffle-of-puts.md) | Small puts share blocks, and equal lists of refs share pins. | The workers' CPU time fell from 59 to 49 s. |

## Python

| Entry | Decision | What settled it |
|---|---|---|
| [preloading](preloading.md) | A node imports pyarrow and pandas once. | A later job starts in 0.03 s, against 0.54 s. |
| [worker-output](worker-output.md) | A worker reads its own output pipes. | No rival was built. An empty task takes 10.6 µs, against 10.5 µs. |
| [pickling](pickling.md) | Picklers are reused, and a script's class is pickled once. | A dataclass takes 14 to 15 µs to return, against 119 to 169 µs. |
| [tables](tables.md) | Tables are stored in a canonical columnar form. | The job with pandas takes 27.4 s, against 97 s. |
| [dask](dask.md) | A Dask shuffle uses tasks with many returns. | TPC-H runs 3.5 times as fast as on `dask.distributed`. |

## Testing

| Entry | Decision | What settled it |
|---|---|---|
| [simulator](simulator.md) | A deterministic simulator runs the real state machines. | It finds all seven planted bugs within 2,000 seeds. |
| [strict-simulator](strict-simulator.md) | The simulator judges an error by what really happened. | The old core fails 618 of 5,000 seeds, and the new one 3. |
| [strict-check](strict-check.md) | The black-box check allows only the promised exceptions. | One loose excuse had been used 468 times in a run that passed. |
| [unlisted-excuses](unlisted-excuses.md) | Every excuse that the promises do not list is removed. | Six of them had hidden bugs. |

## Logs of runs

| Log | What it holds |
|---|---|

## Words that the entries use

| Word | Meaning |
|---|---|
| The main job | `bench/shuffle.py`: 2,000 maps each hand a *piece* of about 2 KiB to each of 2,000 reducers. "700 x 700" is a smaller size. |
| The shuffle of puts | The main job with `--form puts`, in which each map stores its pieces with `put` and returns their refs. |
| Floor | The time that a job's own Python takes on all cores with no runtime. On several machines it includes a bare exchange of the bytes. |
| Limit | A target that the project set for a measurement. Each entry states its limits beside the figures. |
| Load | The load average of a machine that other work was also using. |
| Node, worker, driver | A node is the daemon that stores objects and runs tasks in worker processes. The driver is the user's program. |
| Owner, record | The process that creates a future is its owner. A record is the owner's metadata for all the results of one task. |
| Borrower, hold | A borrower has a ref that another process owns. A hold is the reference count that it registers with the owner. |
| Holder, replica | A holder is a node that stores a replica, or copy, of an object. |
| Segment, stripe | A segment is one buffer with all of a task's results. A stripe is a range of them that is replicated to one node. |
| Grid, row, column | Nodes are laid out in a square. A node sends stripes along its row, and a reader fetches from its column. |
| Waiter | A `get`, a `wait`, a queued task or an actor's call that needs an object. |
| Suspect, given up on | The failure detector's verdicts after 2 s and 15 s of silence. |
| Partial partition | Some pairs of nodes cannot reach each other, while other nodes reach both sides. |
| Tick | One firing of a node's or an owner's timer, which happens every 250 ms. |
| Seed | The number that decides everything in one run of the simulator. It replays only at the same commit. |
| Excuse | A rule by which a checker accepts an error as one that the [promises](../docs/promises.md) allow. |
| Promise 1 to 7 | The numbered promises in [docs/promises.md](../docs/promises.md). |
