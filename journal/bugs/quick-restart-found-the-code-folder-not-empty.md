# A quick restart failed with "Directory not empty"

## How it showed

A node that had run a task with a `working_dir` was killed, and started again at once. Now and then it could not clear `treadle-code`, and exited.

Found by a test that failed on a loaded machine.

## The cause

A zygote whose node has died evicts the cached code, which renames each folder first. The new node was removing those folders at the same time.

## The fix

The node goes on removing the folder while it is not empty, for up to ten seconds.

## The cost

None.

## The test

`test_a_node_restarts_while_its_predecessors_processes_still_change_the_code_folder`, in `tests/faults/test_lost_code.py`.
