# The driver reruns a task that its silent creator has dropped

## How it showed

In storm 5050000100 at 32be98e0, the driver ran a silent worker's task again, and the task was given a ref to an object that
the worker had freed 5 s before. Nobody wanted that task's result any more, so no reader had a wrong answer.

Found by the simulator.

## The cause

The driver borrows what the lineage and the standby records of workers name, but those workers do not wait for such a borrow to be
confirmed. A partition held the driver's borrow up. Behind it the last real ref was dropped, so the creator freed the result, its
task and the task's arguments. The driver still had its ref, found no replica in reach, and stood in for the creator.

## The fix

A record to which the driver has had only such refs is *dormant*, and the driver does not stand in for it. It wakes when any other
ref to it reaches the driver, or when a read of it misses. Either shows a ref that the creator knows of, or that is covered by one.

## The cost

The rerun of such a result begins when it is first wanted, and not when its creator is given up on. Until the rerun ends, reads get
the error that is not final, as they did before.

## The test

`the_driver_does_not_run_a_task_that_its_silent_creator_may_have_dropped_with_its_arguments`, among the staged reruns. The test after
it shows that a dormant result is computed again once it is read.
