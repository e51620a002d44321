# Threads that come in bursts get large stacks

## The problem

[An hour's soak](runs/soaks.md) of 26b37a5 **failed**. At minute 44 one node had 22 threads, which is its usual 6 and
all 16 that may wait for the disk. Its memory mappings went from 90 to 111, and stayed there. glibc caches up to 40 MiB
of the stacks of threads that have ended. Stalling a node's disk while it deletes 32 spill files shows the same step in
three seconds.

## The options

| Option | Result |
|---|---|
| Sixteen threads that never end | Not built. Started early, every idle node pays for them. Started late, they are the same step in mappings. |
| Fewer threads | Not built. It hides the step, and a node that spills would have fewer reads in flight. |
| Turn off glibc's cache | That is read from the environment as a process starts, so `treadle node` would have to run itself again. |
| **Stacks of 16 MiB, of which the cache holds two** (a061537) | After the stall, 12 stacks for 5 threads in ten runs of ten, where there had been 26 and 29 |

## The choice

Threads that come in bursts have stacks of 16 MiB, so glibc's cache can hold only two of them. Untouched stack pages
cost no memory.

The threads that free large values come in bursts too, and have the same stacks: freeing 100 values of 24 MiB took a
node from 60 mappings to 92 before, and to 62 after. **In a worker or a driver such a burst still leaves arenas**, 8 to
28 mappings in that test and no resident memory. glibc bounds them at eight a core, and we do not tune the allocator of
a user's process.

## Wrong guesses

We knew that a burst of threads larger than any before added two mappings for each thread. We left it, since it had a
bound, and the soak then failed on it.

## Measuring it again

```sh
pytest -k test_the_threads_that_waited_for_a_stalled_disk_leave_no_stacks_behind    # as root
```
