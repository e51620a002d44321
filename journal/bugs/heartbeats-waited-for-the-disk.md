# Heartbeats waited for the disk on a machine that was short of memory

## How it showed

On 24 machines of one core and 256 MiB, with shuffles of 10.7 GB, one node took 0.5 to 1 s over its heartbeats in each of two runs.
With larger pieces, one answered none for over 2 s and was suspected. An idle process on the same cores was never more than 65 ms late.

Found by a scaled run of the analysts' night, made to explain [the slow heartbeats on 400 machines](../runs/heavy-night.md).
[The runs](../runs/scaled-night.md) say how much of those it explains.

## The cause

Large pieces are spilled through the kernel's cache, and the kernel leaves them unwritten for up to 30 s. The node counts that cache as
available, so it took the room that it had "freed". At the stall, 52 of the 64 MiB that it believed to be left were unwritten. The only pages
that the kernel could drop were the node's own code. The heartbeat thread then slept until there was a page to read that code into, and again for the read.

## The fix

A spill waits for the disk, a megabyte at a time, unless the unwritten pages stay within an eighth of what is available beyond 128 MiB (`daemon/write_back.rs`).
A task's own files can do the same harm, so the node also locks its code in memory as it is first used (`daemon/resident_code.rs`).

Counting unwritten pages as used was weighed. A task that writes files would then be paused or killed for memory that is about to come back.
Locking only the pages that a started node has used would not fit the usual limit either, since the kernel maps nine tenths of the code around them.

Most users may lock only 8 MiB, which is less than the code. That mattered: on 100 machines of 192 MiB, the heartbeat threads of such nodes waited for the disk 13,177 times.
So a node that listens beyond loopback gives itself a private copy of the code that it could not lock. Only swap can evict that.
**A node has neither** if it may not lock the code and is on loopback, on Linux before 5.14, or where writable code is forbidden.

## The cost

On a machine with little memory to spare, spills go at the disk's speed. The night above took 34 to 37 s, against 31, at about the same load. Up to 20 MiB of code cannot be evicted, once for each machine, or for each node that has a copy.
A task that fitted only because the code was evicted now fails for memory, as one did on a machine of 256 MiB.

## The test

`tests/faults/test_heartbeats_short_of_memory.py`. Outside CI, `bench/night/scaled.py` judges the heartbeats themselves.
