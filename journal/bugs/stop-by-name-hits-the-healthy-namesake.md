# Stop by name ended the healthy job when its namesake was stuck

## How it showed

Two jobs were called `etl`, and one's node was paused. `treadle stop etl` stopped the other.

Found by the independent review of a92818d.

## The cause

Names were matched only among the jobs of the nodes that answered.

## The fix

Jobs that the history knows of count too, if they may be running and their node is not dead.

## The cost

Stopping by name also reads the history.

## The test

`test_stop_refuses_a_name_that_a_job_on_a_paused_node_has_too` in `tests/operations/test_truthful_commands.py`.
