# `treadle drain` returned while the node still held its folder

## How it showed

With 800 MiB spilled, `treadle drain NODE && treadle node --dir SAME` gave "another node is using" that folder.

Found by an independent tester of operations.

## The cause

The command returns when its link closes. The link closed with the daemon, and only then were the spill files removed
and the folder's lock released.

## The fix

The daemon hands the command's connection to its caller, which closes it after the node's files have been removed.

## The cost

A drain takes as much longer as the removal does. [A later fix](drain-gave-up-on-a-slow-removal.md) is about how long it waits.

## The test

`test_drain_returns_when_the_nodes_folder_is_free` in `tests/operations/test_cli.py`.
