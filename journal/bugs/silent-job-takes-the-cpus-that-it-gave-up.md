# A silent job takes the CPUs that it gave up

## How it showed

In [the black-box check](../runs/check-after-the-fixes.md), one job ran three tasks on a node with two CPUs. The node had just
come out of a long partition, and listed the job as lost. Pausing a driver has the same effect.

## The cause

The running tasks of a job whose driver is silent give up their CPUs for other jobs (`Scheduler::set_driver_silent`). The
job's own later tasks may take those CPUs too.

## The fix

It is not fixed, and no fix has been tried.

## The cost

Such a job may run more tasks on a node than its CPUs allow, and so use more memory.

## The test

`tests/known_issues/promise/silent_job_takes_the_cpus_that_it_gave_up.py` is expected to fail.
