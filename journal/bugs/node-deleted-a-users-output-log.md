# A node deleted the user's `output.log`

## How it showed

`treadle node --dir D > D/output.log` left no such file when the node had exited.

Found by an independent tester of operations.

## The cause

A node removed the files of both its logs, although a node in the foreground never writes that one.

## The fix

Only a node that writes `output.log` removes it. The guide names the files that are the node's own.

## The cost

If a test cluster's node with a `dir` is killed, its `output.log` stays after `treadle down`.

## The test

`test_a_foreground_node_clears_only_its_own_files_from_a_chosen_folder` in `tests/operations/test_cli.py`.
