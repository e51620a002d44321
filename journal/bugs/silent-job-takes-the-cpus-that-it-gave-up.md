# A silent job takes the CPUs that it gave up

## How it showed

In [the black-box check](../runs/check-after-the-fixes.md), one job ran three tasks on a node with two CPUs. The node had just
come out of a long partition, and listed the job as lost. Pausing a driver has the same effect.

Found by the independent tester who ran the black-box check.

## The cause

The running tasks of a job whose driver is silent give up their CPUs for other jobs (`Scheduler::set_driver_silent`). The
job's own later tasks may take those CPUs too.

## The fix

A surrendered CPU no longer counts against the node, but still counts against its own job (`SlotGrant::cpu_of_job`).

## The cost

None.

## The test

`test_the_cpus_that_a_silent_job_gives_up_go_only_to_other_jobs` in `tests/scheduling/test_job_sharing.py`.
