# A drain ran a failed command again

## How it showed

A command failed by itself while another node was paused. A drain of its own node then listed it as lost, and `--retries` ran it again.

Found by a black-box test of the operator's commands.

## The cause

The node's departure replaced the exit status while the node was still asking the others for losses.

## The fix

A failure that came before the departure stands. A command that exited with 0 is still lost then, since its losses are unknown.

## The cost

None.

## The test

`tests/fixed_issues/drain_runs_a_command_again_that_had_already_ended.py`.
