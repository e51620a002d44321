# What a node keeps

In a soak of 32 minutes, one node's private memory went from 21.3 to 22.4 to 23.9 MiB. That is within the leeway, and three
figures cannot tell a leak from the allocator's moods. So the soak was run again for 24 minutes (5,896 jobs), on a build that
counted its live allocations by size every 30 s, and wrote out each part of `Node` every three minutes.

| What grew | By how much | Done |
|---|---|---|
| Finished handshakes | 1,920 bytes for each worker, driver or peer that had called. Up to 3.6 MiB, then nothing, every seven or eight minutes | Fixed |
| The names of dead processes (`Post`) | 9,917 in 23 minutes. With all else, the live heap went from 1.7 to 2.2 MiB | Left |
| glibc's arenas and stacks | Four mappings for each thread that had ever run at once | Halved |

**The handshakes** were a saw's teeth, which thirds of a run cut at different places. The line of callers kept a handle to each
task so that it could drop the oldest, and a handle keeps the task's memory after it has finished. It looked for finished ones only
when it seemed full, at 2,048. Now it looks whenever it has doubled. The long-lived job had nothing to do with it: what
the node kept for jobs was level after three minutes, and its neighbour had the same teeth.

**The names** cost 25 bytes a slot, and a node forgets them after an hour. An owner never does: it is how it knows that a ref's
owner, or a borrower, has died. So a driver grows by that much for each worker of its own job that it dealt with and outlived.

**The arenas** were for C code alone, since the node's Rust uses mimalloc. Its threads now share one. glibc still keeps up to 40 MiB
of unused stacks, so a burst of threads larger than any before adds two mappings for each.

## The pool

With the handshakes fixed, a soak of 38 minutes (9,949 jobs) **failed**: the same node went from 18.5 to 21.2 to 23.4 MiB. Its low
points had ceased, where its neighbours' had not. The first guess was that a node which is never quiet never trims mimalloc's heap.
Trimming every 20 s left it at 21 MiB after four minutes, and was taken out again.

`smaps` then showed 10 MiB in the pool's slab, the same second after second. A free range goes cold when it has not changed for 2 s,
and each small lease that was cut from it counted as a change. So a node that always had some work kept the pages of its largest burst
so far. Now all that is free also goes cold every 20 s. No full soak had run on that when this was written.

## Found by reading

Each has a test that failed before its fix.

- A node watched a local driver's process until it exited, even after the job had ended. A process that called `init` and
  `shutdown` in a loop cost its node a descriptor each time. The watch now ends 15 s after the link.
- A spill file that was deleted while it was being opened stayed in the cache of open files, and kept its blocks: 7 times in 2,000
  tries at that race.
