# What a node keeps

In a soak of 32 minutes, one node's private memory went from 21.3 to 22.4 to 23.9 MiB. That is within the leeway, and three
figures cannot tell a leak from the allocator's moods. So the soak was run again for 24 minutes (5,896 jobs), on a build that
counted its live allocations by size every 30 s, and wrote out each part of `Node` every three minutes.

| What grew | By how much | Done |
|---|---|---|
| Finished handshakes | 1,920 bytes for each worker, driver or peer that had called. Up to 3.6 MiB, then nothing, every seven or eight minutes | Fixed |
| The names of dead processes (`Post`) | 9,917 in 23 minutes. With all else, the live heap went from 1.7 to 2.2 MiB | [Shrunk later](#the-dead) |
| glibc's arenas and stacks | Four mappings for each thread that had ever run at once | Halved |

**The handshakes** were a saw's teeth, which thirds of a run cut at different places. The line of callers kept a handle to each
task so that it could drop the oldest, and a handle keeps the task's memory after it has finished. It looked for finished ones only
when it seemed full, at 2,048. Now it looks whenever it has doubled. The long-lived job had nothing to do with it: what
the node kept for jobs was level after three minutes, and its neighbour had the same teeth.

**The arenas** were for C code alone, since the node's Rust uses mimalloc. Its threads now share one. glibc still kept up to 40 MiB
of unused stacks: see [The stacks](#the-stacks).

## The pool

With the handshakes fixed, a soak of 38 minutes (9,949 jobs) **failed**: the same node went from 18.5 to 21.2 to 23.4 MiB. Its low
points had ceased, where its neighbours' had not. The first guess was that a node which is never quiet never trims mimalloc's heap.
Trimming every 20 s left it at 21 MiB after four minutes, and was taken out again.

`smaps` then showed 10 MiB in the pool's slab, the same second after second. A free range goes cold when it has not changed for 2 s,
and each small lease that was cut from it counted as a change. So a node that always had some work kept the pages of its largest burst
so far. Now all that is free also goes cold every 20 s. No full soak had run on that when this was written.

## The dead

In [an hour's soak](independent-check.md#the-hours-soak), nodes still gained about 1 MiB in half an hour. So the soak was run for nine minutes
with a kill every 2 s in place of 20, on a build that counted its live bytes and wrote out each part of `Node` every minute.
Three tables grew.

| Table | In eight minutes | Done |
|---|---|---|
| The names of the dead, at 25 bytes a slot. A node forgot them only after an hour, which is when that soak ended | 3,042 to 3,410 names | A bit each, in plots of 64 (`tombstones.rs`): 1,696 to 2,093 names took 61 to 66 slots |
| Whom a long-lived driver had dealt with. Dead nodes, and the workers that died with them, stayed for as long as it did | 125, in a cluster of four nodes | Dropped every minute |
| The roster's dead nodes | About 500 bytes each | Left: they go after an hour |

From the second quarter to the last, the three nodes' least live heap rose by 76, 132 and 232 KiB before, and by 26, 9 and 110 after.
These are single runs on an overloaded machine, and the second finished 1,449 jobs to the first's 2,668. At the pace of the first table above,
an hour's names would fill about 0.8 MiB, so they may not be all that the long soak saw.

**Forgetting was itself a fault.** A node forgot drivers too. One that had slept for over an hour after its job was ended was taken
back, with channels that the node no longer had, where it should have been told. Drivers' names are now kept for good, as nodes' are.

**An owner still forgets nobody.** It cannot tell a worker that exited from one that was silent for an hour, and to forget the second
would revive it in the same way. It keeps at most one slot for every 64 workers that a node starts, and none once that node is dead.

## The stacks

We knew that a burst of threads larger than any before added two mappings for each, and left it, since it had a bound. Then
[an hour's soak](independent-check.md#the-check-of-26b37a5) **failed** on it: at minute 44 one node had 22 threads, which is its usual 6 and
all 16 that may wait for the disk, and its mappings went from 90 to 111 for good. Stalling a node's disk while it deletes 32 spill
files shows the same in three seconds.

| Option | |
|---|---|
| Sixteen threads that never end | Not built. Started early, every idle node pays for them. Started late, they are the same step. |
| Fewer threads | Not built. It hides the step, and a node that spills would have fewer reads in flight. |
| Turn off glibc's cache | That is read from the environment as a process starts, so `treadle node` would have to run itself again. |
| **Stacks of 16 MiB, of which the cache holds two** | After the stall, 12 stacks for 5 threads in ten runs of ten, where there had been 26 and 29 |

The threads that free large values come in bursts too, and have the same stacks: freeing 100 values of 24 MiB took a node from 60
mappings to 92 before, and to 62 after. **In a worker or a driver such a burst still leaves arenas**, 8 to 28 mappings in that test and no
resident memory. glibc bounds them at eight a core, and we do not tune the allocator of a user's process.

## Found by reading

Each has a test that failed before its fix.

- A node watched a local driver's process until it exited, even after the job had ended. A process that called `init` and
  `shutdown` in a loop cost its node a descriptor each time. The watch now ends 15 s after the link.
- A spill file that was deleted while it was being opened stayed in the cache of open files, and kept its blocks: 7 times in 2,000
  tries at that race.

## An abort at exit

The next hour's soak, of b45fdfe, was flat, and **failed** for another reason: one fresh driver ended with `SIGABRT` after its job, and
printed nothing. 1,028 more runs of that job did not repeat it. The silence was the clue: before 3.14, Python ends a daemon thread that wants the GIL during
exit by unwinding it, and glibc aborts without a word if that meets a call which Rust takes for one that cannot unwind. That job uses `ref.future()`,
whose thread wakes at exit to be told, through Python code, that the session has ended. Four daemon threads that `get` in a loop then aborted 12 programs
of 12. Such a thread is now left asleep (`treadle-py/src/interpreter.rs`), and 500 of 500 such programs exit cleanly. That the soak's abort was this one is
an inference: it left no core file.
