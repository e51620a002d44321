# A task that read its inputs again waited for a paused node without limit

## How it showed

Storm seed 3005004544 at a92818d had a worker with no answer after 30 s.

Found by the simulator.

## The cause

A process that gives up on its node failed the reads of its gets, but not those of a task's inputs.

## The fix

It fails those too. The task is handed back as for any missing input, and spends no retry.

## The cost

None.

## The test

The staged test `a_task_that_is_reading_its_inputs_again_when_its_node_is_paused_is_handed_back_and_spends_no_retry`.
