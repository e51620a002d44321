# A task that read a lost result kept the CPU that its rerun needed

## How it showed

A task called `get` on a saved result whose only copy had been destroyed, and had the cluster's only free CPU. It got an error that was
not final after 20 s, and the rerun began at that very moment, because the CPU was then free. The checks with seeds 2001 and 2103 had
[errors with that timing](../runs/check-by-testers.md#later-runs).

Found by the developer who fixed the late reruns behind an unreadable disk.

## The cause

A `get` lent its task's CPUs only for an object that was pending when the call began. A saved object was taken to need only a fetch.

## The fix

A `get` also lends them if one of its objects has no replica within reach. It looks again at every tick, since a loss may be noticed
only during the call.

## The cost

Tasks that read an object which is out of reach now make way for others, as those that wait for a pending one do, so a node may
start more workers during a fault.

## The test

`test_a_task_that_reads_a_lost_result_lends_the_only_cpu_to_its_rerun`.
