# Footprint: memory, disk and processes

`python bench/footprint.py` measures all of this, and checks every answer. The figures are single runs of a release
build at 314c2f3, on 32 cores that other work kept at a load of 50 to 90. Trust the bytes; the seconds are upper bounds.

| Case | Limit | Measured |
|---|---|---|
| An idle node of 32, with no worker | 15 MiB of its own | 1.1 MiB; 9.9 with the program's code, which nodes share |
| A million pending tasks | 400 bytes each, beyond their arguments | 371 bytes, with the ref and its place in a list |
| 2,000 actors on 4 nodes | all alive at once | all answering after 2.9 s; 4.4 GiB for everything |
| 50 shuffles of 1,000 x 1,000 on 8 nodes, each keeping a random 1% | idle + 1.5 x the live bytes | 1.11 x: 2,173 MiB for 1,948 live in two copies. The driver has 173 MiB more |
| A 6 GiB shuffle through 2 GiB of stores | the right answer | right in 9.6 s, with 10.4 GiB on disk at the peak |
| One object of 5 GiB, 3 nodes | works | put 6.6 s, get 0.7 s, summed on every node in 7.4 s |
| `fib(22)` on one slot: 57,313 tasks | 4 GiB | 124 MiB and 28 processes at the peak; 10.6 s |
| `as_completed`, the caller's CPU for each result | the same at any size | 1.45 us at a thousand refs, 1.26 at a million |

On 32 nodes, `shuffle.py --form puts` was right in 7.6 s and `--barrier` in 3.7 s, with the floor at about 1 s.

## A pending task was too large

The first run gave 627 bytes for `add.remote(gate, number)`. Taking the arguments away one by one showed where they went.
Bytes of the driver's anonymous memory for each of a million tasks:

| | `f()` | `f(number)` | `f(gate, number)` | `f(gate)` |
|---|---|---|---|---|
| At first | 387 | 499 | 627 | |
| Small arguments in one allocation | 387 | 435 | 547 | |
| The three changes below | 371 | 419 | 451 | 371 |

With no arguments the limit was met from the start, but a task that is pending is usually waiting for an input, and an
integer should not cost 112 bytes. Of those, 64 were a second allocation that let a buffer of any kind pose as `Bytes`.
Then:

- Neighbouring tasks with the same inputs share one description of them, copied only if one of them misses an input.
- Refs at the end of a call leave no gap in its encoded arguments: whatever inputs are left over go last.
- A task keeps its arguments as a boxed slice, 16 bytes less than `Bytes`. The price is a copy, of small values only.

What is left above 371 is the arguments themselves: a piece is at least 32 bytes, and the allocator adds 16 to the row.

Tasks that each had a different input shared nothing, and paid for a table too. Making tables smaller could not have been
enough, so a task with up to eight inputs now has none until it is sent (`owner/tasks/loose.rs`). Bytes a task, the 32 that name
each input included:

| | One input, shared | One each, pending | One each, ready | Two each | Five each |
|---|---|---|---|---|---|
| A table from the start | 371 | 1,066 | 1,040 | 1,142 | 1,302 |
| A table when it is sent | 379 | 419 | 402 | 499 | 691 |
| The same, less its inputs | 379 | 387 | 370 | **435** | **531** |

The last two miss the limit: there, each input was wanted by several tasks, and so had a list of watchers. A task with more
than eight inputs, or with refs inside its arguments or its function, still has its table from the start.

## A busy node held far more than its store

In the 6 GiB shuffle with a barrier, on 8 nodes of 4 CPUs, the largest node peaked at 630 MiB with a store of 64, and at
884 with a store of 256. We suspected the inputs of running tasks, frames not yet acknowledged, and the pool's warm pages.
It was none of them. Sampling `smaps` by kind of mapping, in a 1,500 x 1,500 shuffle through stores of 64 MiB, gave for
the largest node, in MiB:

| | The pool | Other threads' heaps | The whole process |
|---|---|---|---|
| A buffer for each piece read from disk | 130 | 304 | 459 |
| Neighbouring pieces share a buffer from the pool | 137 | 10 | 173 |

A piece of 2 KiB is too small for the pool, so it came from `malloc`, on whichever of sixteen threads read it. glibc gives
each thread a heap of its own, and each stayed as large as it had ever been.

The store's size still bounds only the copies that a node keeps. Beyond it are the cache and the inputs fetched ahead, up
to a quarter of the store each, and the inputs and unsealed results of running tasks. In `footprint.py overflow`, a node
with a store of 256 MiB now peaks at 457.
