# The driver reruns a task that its dead creator has dropped

## How it showed

In storm 5070000327 at 836a6883, the driver ran the task of a worker that had exited 47 s before, and the task was given a ref to an
object that had been freed. Nobody wanted that task's result any more, so no reader had a wrong answer.

Found by the simulator.

## The cause

A partition had held up the worker's lineage, which named the result. [A dormant record](driver-reruns-a-task-that-its-silent-creator-has-dropped.md)
was left alone only while its creator was silent. Once the driver had inherited it, it was computed again like any other.

## The fix

The driver does not judge the replicas of an inherited record while that record is dormant. Its rerun and its deadline both begin when
a ref to it reaches the driver, or a read of it misses.

## The cost

A dead worker's result that only lineage names is computed again when it is first wanted, and not when its last copy is lost.

## The test

`the_driver_runs_a_dead_creators_task_that_only_lineage_names_when_its_result_is_read_and_not_before`, among the staged reruns.
