# Untied reruns failed on the wrong machine

## How it showed

A rerun left a node that was only paused, or a bundle that was only busy. It failed on a machine that lacked its data, and its result was lost.

Found by an independent test of the fixes to reruns.

## The cause

[Untying](reruns-failed-for-a-node-or-a-group-that-had-gone.md) took 15 s of silence for a loss, and dropped a bundle's labels with the bundle.

## The fix

A rerun leaves only a node that is dead or leaving. Outside a bundle that asked for more than CPUs, it stays on that bundle's node.
A run reports the nodes for which its descendants were refused. A rerun's descendants stay tied to those, since the task may count on the refusal.
An independent test showed that this also refuses a subtask which had succeeded before its node left. So a run that met a refusal gives its result a second copy.

## The cost

A result whose task is tied to a vanished machine gives errors that are not final until that node is forgotten or restarted.
A result whose task met a refusal has two copies despite `copies=1`, and may be lost with both.

## The test

`tests/fixed_issues/one_refused_subtask_ties_all_of_a_reruns_subtasks.py`, `tests/fixed_issues/reruns_subtask_runs_where_the_first_was_unschedulable.py`, `tests/fixed_issues/rerun_leaves_a_paused_node_that_it_is_tied_to.py`, and `tests/fixed_issues/rerun_leaves_a_busy_bundle_for_a_machine_that_cannot_run_it.py`.
