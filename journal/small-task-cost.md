# What a small task had come to cost, and what was won back

## The problem

On a quiet machine, `bench/micro.py` was 13 to 22% slower at d72fe1cf than in 0.1.0. Nobody had profiled it, and no test had noticed.

The machine has no hardware counters, so Callgrind counted the instructions. These are thousands for each operation. The counts of a flood
vary by a fifth or more with the size of its batches, so only its columns that were run side by side are given.

| | 0.1.0 | d72fe1cf | After, with several new features |
|---|---|---|---|
| A task in a flood: driver, node, worker | 23.7, 16.8, 17.2 | 27.8, 20.2, 20.6 | |
| A round trip: driver, node, worker | 51.4, 60.5, 36.2 | 55.4, 68.9, 39.6 | 54.4, 67.7, 37.5 |
| A `get` of a ready object | 3.6 | 4.0 | 3.4 |

A round trip made the same system calls as before, and two of `getcwd`. Those took 6% of a flood's CPU time. Apart from them there was no single cause.
Dozens of functions had each grown by a hundred instructions, and the messages and task entries that are copied had grown too.

## The changes

| Change | Its own gain, for each task |
|---|---|
| Empty blobs are compared by length. glibc's AVX-512 `memcmp` is very slow on an empty slice that points at no page, which no count of instructions shows. 0.1.0 paid this too. | `memcmp` fell from 6% of the CPU time to 0.2% |
| A worker compares a template once for each batch | 160 instructions, and part of the row above |
| The working folder is read into the stack | About 600 instructions in the driver, and as many in the worker |
| The latest task joins its queue without a search | 260 instructions |
| The process's title is copied whole | 190 instructions |
| Empty worklists of the store are not iterated | 1,450 instructions in a round trip |
| A `get` of one ref builds no list and skips the read-ahead, and an uncontended lock is one mutex | 600 instructions in each `get` |
| A node's queue keeps its head unless that changes, and small pieces avoid `calloc` | Not measured apart |

These are rates over 0.1.0's: the median of 13 rounds in turn on four cores, and of 11 on one core. The load was 60 to 130, and single rounds differed twofold.

| | d72fe1cf | After |
|---|---|---|
| Ready gets | 0.56; 0.82 | 1.04; 0.98 |
| Tasks from one driver | 0.81; 0.79 | 1.03; 0.84 |
| Tasks from four owners | 0.90; 0.71 | 0.88; 0.92 |
| Round trips | 0.45; 0.90 | 0.42; 0.90 |

So gets are level, and tasks are still about a tenth dearer. In the last profile, `getcwd` was nearly half of what remains. Round trips on four cores gave
from 0.45 to 1.05 for d72fe1cf in four such trials, so that figure says little.

## What was not adopted

| Option | Result |
|---|---|
| mimalloc for the extension's allocations up to 1 KiB (ceb74ac2, branch `steady-mimalloc`) | A flood took 4 to 12% less CPU time, which would close most of the gap. But a worker that had owned 300,000 tasks kept 137 MiB when idle, against 38, and each process reserved 1 GiB of addresses. See the next row. |
| The same, with an idle worker's main thread trimming it (742800b4) | Such a worker still kept 73 to 82 MiB, against 29 to 40, after each of three floods. Every actor also held 0.26 MiB more. We had expected the trimming to be enough; the other threads' heaps are the likely rest. A prototype had run a sixth more tasks a second, but here three runs in turn on a busy machine showed no gain: 96,000 to 147,000 against 96,000 to 118,000. Memory settled it. |
| Learning of a change of folder from Python's audit hook (not built) | It would miss `chdir` in C code, and a task would silently start in the wrong folder. |
| Boxing `AttemptReport`, so that a message of 208 bytes is not copied ten times (not built) | `memmove` is 7% of a flood, so this is the next thing to try. |

## Measuring it again

```sh
python bench/micro.py
python bench/counts.py round_trip
```

A test holds the second to its limits. It would have caught `getcwd`, but not the instructions.

A node dies under Valgrind because rustix asks the kernel for the vDSO, which Valgrind has unmapped. We changed the constant of `PR_GET_AUXV` in copies of the binaries, so that rustix read
`/proc/self/auxv`. Valgrind's options must be in `VALGRIND_OPTS`, since a worker's title overwrites its arguments.
