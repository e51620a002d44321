# A node of up to four CPUs took a second to exit

## How it showed

`shutdown()` took 1.03 s on four cores, and 0.03 s on eight. So on a small machine, a script with one task spent six sevenths of its time ending. `treadle down` and every drain paid the same second. 0.1.0 did too.

Found by a developer who was timing cold starts, and happened to change the number of cores.

## The cause

A daemon keeps one blocking thread busy with an empty job, which ends when its task is dropped. As it exits, it waits up to a second for its blocking jobs.
Tokio's runtime of several threads drops its tasks before that wait. The runtime of one thread, which small nodes use, drops them after it.

## The fix

The daemon ends that task first. It still waits up to a second for real jobs.

## The cost

None.

## The test

`a_small_node_that_stops_does_not_wait_for_the_job_that_keeps_its_thread`, in `crates/treadle-node/src/daemon/threads.rs`.
