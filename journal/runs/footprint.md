# Log: memory, disk and processes

`python bench/footprint.py` measures everything in this table, and checks every answer. The figures are single runs of a
release build at 314c2f3, on 32 cores that other work kept at a load of 50 to 90. The bytes are reliable, and the
seconds are upper bounds. Each limit is a target that we set.

| Case | Limit | Measured |
|---|---|---|
| One idle node in a cluster of 32, with no worker | 15 MiB of its own | 1.1 MiB; 9.9 with the program's code, which nodes share |
| A million pending tasks | 400 bytes each, beyond their arguments | 371 bytes, with the ref and its place in a list |
| 2,000 actors on 4 nodes | all alive at once | all answering after 2.9 s; 4.4 GiB for everything |
| 50 shuffles of 1,000 x 1,000 on 8 nodes, each keeping a random 1% | an idle cluster's memory, plus 1.5 times the live bytes | 1.11 x: 2,173 MiB for 1,948 live in two copies. The driver has 173 MiB more |
| A 6 GiB shuffle through 2 GiB of stores | the right answer | right in 9.6 s, with 10.4 GiB on disk at the peak |
| One object of 5 GiB, 3 nodes | works | put 6.6 s, get 0.7 s, summed on every node in 7.4 s |
| `fib(22)` on one slot: 57,313 tasks | 4 GiB | 124 MiB and 28 processes at the peak; 10.6 s |
| `as_completed`, the caller's CPU for each result | the same at any size | 1.45 µs at a thousand refs, 1.26 at a million |

On 32 nodes, the shuffle of puts gave the right answer in 7.6 s, and the [main job](../main-job.md) with `--barrier` did
so in 3.7 s. The floor was about 1 s.

Two cases missed their limits at first. [pending-task-size](../pending-task-size.md) says how a pending task was made
smaller, and [spilling](../spilling.md) says why a busy node held far more than its store.
