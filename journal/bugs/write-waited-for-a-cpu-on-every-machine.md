# A write waited for a CPU on every machine

## How it showed

On two machines, Dask's `to_parquet` did not start for as long as an actor held the only CPU of one. Beside a task of 8 s it took
7.5 s, against 0.2 s before writers were staged. Zarr, Daft and Modin share that code.

Found by a tester, who read the code.

## The cause

A write first asks each machine whether it sees the folder. Those tasks took a CPU each, and a soft affinity waits for a node that
is alive.

## The fix

They take no CPU. The task of a cluster's only machine is now pinned too, since it could otherwise run on a driver's node that has
no CPUs.

## The cost

A busy machine starts one more worker for a moment.

## The test

`test_a_folder_is_shared_only_if_every_machine_sees_it_even_one_with_no_free_cpu`.
