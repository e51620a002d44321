# A stopped job can run if the cluster is killed just after the stop

## How it showed

The test of saved stops waits until every node has saved one. Without that wait, as in the script that first showed the bug, the stopped job
ran a task in one of 48 runs. That script itself showed it in 2 of 12.

Found by a review of that test.

## The cause

`treadle stop` does not wait for every node to hear of the stop and to save it. That this was the cause of those runs is an inference.

## The fix

None has been tried. `stop` would need an acknowledgement from every node, and could have none from a node that is down or cut off.

## The cost

None.

## The test

`tests/known_issues/promise/stopped_job_runs_after_a_prompt_restart.py` is that first script. It is expected to fail, but does only sometimes.
