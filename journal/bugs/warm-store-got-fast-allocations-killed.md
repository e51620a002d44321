# A warm store got fast allocations killed

## How it showed

Beside an empty, warm node in a control group of 2 GiB, a program that took 80% of that with `MAP_POPULATE` or `fallocate` was killed
in 6 tries of 6. So was a task. With `--cpus=32`, the idle node also used 3.7% of a core, against 0.13% before it was warm.

Found by a tester, by reading how the [warm store](../warm-store.md) gives way.

## The cause

Only the memory sampler gave kept pages back. It expects a CPU to take 2 GB a second, and leaves what is faster to the
[brake](../memory-brake.md), which knew nothing of those pages and did not run in an idle node. A sample is also dear, since it goes through the core.

## The fix

The brake's thread runs while the node keeps 32 MiB or is obtaining pages. It gives them back 8 MiB at a time, and can pause workers
between two steps. It asks for nice -10, which a privileged node gets. Kept pages no longer cause samples. All 12 tries then passed.

The first version began to watch only at the core loop's next turn, up to a second after the store was warm, and lost 3 of 16 runs of the
test. The last passed 60 of 60 at a load of about 130.

It is still a race against a program that is no worker, since that cannot be paused. Only `MADV_FREE` would end the race, and it makes a full store look free.

## The cost

An idle warm node of one core and 4 GiB uses 0.27% of that core. The node above, on four cores, uses 1.1%.

## The test

`test_warm_memory_gives_way_to_a_program_or_a_task_that_takes_its_memory_in_one_call` in `tests/faults/test_memory_budget.py`.
