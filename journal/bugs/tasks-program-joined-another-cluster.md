# A task's program joined another cluster

## How it showed

A machine had nodes of two clusters. A script that a task started called `init()`, and ran on the other one.

Found by a black-box test of a job's surroundings.

## The cause

"auto" meant the latest node on the machine, or the `TREADLE_ADDRESS` of the shell that had started the node.

## The fix

"auto" prefers the node that a process descends from, and workers get "auto" in place of that shell's address. The programs under a
driver's own node still choose as that driver's programs do.

## The cost

None.

## The test

`test_a_tasks_program_joins_no_other_cluster` in `tests/api/test_surroundings.py`.
