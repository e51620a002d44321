# `timeline` left out nodes without saying so

## How it showed

A timeline had none of the tasks of a node that was catching up, silent or gone, and nothing showed that they were
missing.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

`timeline` chose nodes by three names of states, which did not include the newer state of catching up.

## The fix

It asks every running node, and gives every other node a title that says why it has no tasks. After a node has failed to
answer it reads the membership again, so a process that is cut off does not wait for each node in turn. The check of the
nodes' Python in `init` had the same gap.

## The cost

Nodes that have left the cluster appear as empty processes.

## The test

`test_a_timeline_has_a_node_that_is_catching_up_and_names_those_that_are_silent_or_gone`, in
`tests/faults/test_progress_faults.py`.
