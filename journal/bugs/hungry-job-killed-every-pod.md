# One hungry job killed every pod

## How it showed

Three nodes had 768 MiB and four CPUs each, and twelve tasks each needed 40% of that. With the kernel killing a group's
processes together, as it does under Kubernetes 1.28 and later, all three nodes died within 2.5 s, and saved objects were lost.

Found by the independent review of d757a03a.

## The cause

The node relied on the kernel choosing a worker whenever the node itself was too slow, and it was too slow in most rounds.
Four workers use up the margin of 64 MiB in a few milliseconds. Samples are at least 10 ms apart, the one that would kill is
taken again exactly, and the kill goes through the core loop and the zygote. The other workers grow all the while.

## The fix

A thread watches only what is left, and pauses the growing processes until the node has acted (`daemon/memory_brake.rs`).
[memory-brake.md](../memory-brake.md) has the options and the counts.

## The cost

One more thread on a node that has had a worker. A worker that grows within the last 64 MiB is paused for up to a second at a time.

## The test

`test_the_kernel_never_has_to_kill_hungry_tasks` in `tests/faults/test_small_memory.py`, and the tests in `memory_brake.rs`.
