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
| mimalloc for the extension's allocations up to 1 KiB (ceb74ac2, branch `steady-mimalloc`) | A flood took 4 to 12% less CPU time, which would close most of the gap. But a worker that had owned 300,000 tasks kept 137 MiB when idle, against 38, and each process reserved 1 GiB of addresses. It needs every thread's heap to be trimmed first. |
| Learning of a change of folder from Python's audit hook (not built) | It would miss `chdir` in C code, and a task would silently start in the wrong folder. |
| Boxing `AttemptReport`, so that a message of 208 bytes is not copied ten times (not built) | `memmove` is 7% of a flood, so this is the next thing to try. |

## A second attempt: the driver's two threads

One driver's tasks were still 15% slower at 9677b56d. Timing each thread showed that the loop which submits took 3.9 µs a task, and ran for only 2.1 of them. Every 1,024 tasks it waited for the owner's lock to renew
[its permit](submission-queue.md), and then took in the queue itself while the link's thread waited. The roofline is the owner's own work, about 2.7 µs a task here, since the loop needs only 1.7 and can run beside it.

These are thousands of tasks a second from `bench/micro.py`, on eight cores at a load of about 90. Each cell is a median, with the range, of rounds in turn. Each row adds to the one above.

| | 17 rounds | 7 rounds |
|---|---|---|
| 9677b56d | 182 (130-242) | 182 (148-190) |
| Neighbouring records hash to neighbouring buckets, and an empty queue is not locked | 176 (109-314) | 183 (137-217) |
| Whoever takes in a burst extends the permit, also between the frames of a flood of results | 183 (152-274) | 194 (156-243) |
| Short arguments share an allocation, so that one thread does not free each of another's | 194 (172-316) | 209 (159-259) |
| 0.1.0 | 225 (160-306) | 225 (186-299) |

Together they gain 6 to 15%, **and do not reach 0.1.0.** The rates cannot tell the rows apart. By the profile, the first took inserting and removing records from about 2,960 samples to 1,200, of the driver's 55,000.
In a run in which the kernel did not delay it, the loop took 1.9 µs a task and ran for 1.7. The third alone gained 5% in one trial and lost 7% in another.

What remains is mostly `getcwd`, about 0.6 µs in the loop. Comparing the folder's inode instead would miss a rename, and a number that is used again, so we did not build that.
A round trip takes 5 to 7% more CPU time than in 0.1.0, in each of its three processes. No new function has more than 1% of that profile, and it was left.

The cost is that the backlog may be 2,048 tasks over its bound, and not 1,024. The bound in bytes is the same.

## Cold starts

The 45 ms that a cold start had lost were mostly Python compiling the package, in the driver and again in the zygote. The machine sets `PYTHONDONTWRITEBYTECODE`, so a checkout never has bytecode, whereas pip compiles a wheel.

| | 0.1.0 | 9677b56d |
|---|---|---|
| Millions of instructions to start Python and import the package: from source; from bytecode | 617; 262 | 748; 278 |
| Milliseconds to the first result from source: the best of 15; the median | 229; 293 | 304; 363 |
| The same from bytecode | 121; 165 | 141; 190 |

So an installed package imports with 6% more instructions, for twenty more small modules, and on this busy machine its start was still 15% slower. That was not won back.
Starting an embedded node's zygote before its first task would save about 5 ms here, and make a `shutdown` that follows at once wait for it, so we did not build that.

## Measuring it again

```sh
python -m compileall -q python
python bench/micro.py
python bench/counts.py round_trip
```

A test holds the second to its limits. It would have caught `getcwd`, but not the instructions.

A node dies under Valgrind because rustix asks the kernel for the vDSO, which Valgrind has unmapped. We changed the constant of `PR_GET_AUXV` in copies of the binaries, so that rustix read
`/proc/self/auxv`. Valgrind's options must be in `VALGRIND_OPTS`, since a worker's title overwrites its arguments.
