# Many small results got every node killed

## How it showed

Two machines had 1 GiB each. The driver already held 512 MiB of small values, so each further result of 300 bytes was
stored. At about 900,000 results, which is 260 MiB, the kernel killed both daemons, and everything saved was lost. Nothing had
been spilled. Machines of 320 MiB died at 250,000 results, with 93,620 spill files.

Found by the independent stress test of d757a03a.

## The cause

The store counted only payload, and each replica cost about 700 bytes more, in three hash tables. The nodes died at 917,504
entries, where those tables double. Once memory was short, each result was spilled to a file of its own, which freed less
than half of what it cost. Reports to owners, scrubbing and the end of a job each also made a list of every replica.

## The fix

[metadata.md](../metadata.md) has the design. The tables take about 150 bytes for a result, grow a leaf at a time and are
counted. Small parts share spill files. At the limit, new objects fail with `OutOfMemoryError`.

## The cost

A look-up goes down a tree where it used a hash. A shared file that is lost or unreadable takes up to 2,048 replicas with it,
each of which is repaired by itself.

## The test

`test_many_small_results_fit_on_a_small_node` in `tests/faults/test_small_memory.py`, the last two tests of
`node/store/tests.rs`, and those of `node/store/attempt_map.rs`.
