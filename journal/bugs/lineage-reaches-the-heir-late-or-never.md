# The driver had a result's record, but not its task

## How it showed

A task returned the ref of a saved, deterministic child. If its node was killed within a tick, the child's result was lost for good with
its copies. So it was, at any later time, if the ref had been returned while the child was being run again.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A worker sent the driver such a child's task only at its next tick, and left out for good a task that was unfinished just then.

## The fix

No heir is given the standby record of a stored result until the driver has the result's task. If the driver takes over a
tick to confirm that, the heir is sent the task too. It passes the task on to the driver, and holds its own heirs back in the
same way. Each task is sent only once, and the driver keeps it until its creator forgets it or has gone. A task that is being
run again is sent too.

## The cost

A task that returns refs to stored results ends a round trip to the driver later. `HandOver` no longer carries tasks, and
`Lineage` and `LineageKept` are new.

## The test

The staged tests `a_result_is_not_returned_before_its_task_has_reached_the_driver` and
`heirs_pass_a_task_on_to_a_driver_that_its_creator_never_reached`, and in `tests/faults/test_lineage.py` the tests that kill a
node as soon as a ref is returned or ready. The oracle now demands the rerun of any deterministic result that has an heir.
