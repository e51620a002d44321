# A task that printed hung on a stalled disk

## How it showed

A task that stored nothing was stuck in `print` for as long as the disk under `--dir` stalled.

Found by the independent review of a92818d.

## The cause

One thread both emptied the workers' pipe and wrote `output.log`.

## The fix

A second thread writes, from a queue of one megabyte. If the disk makes no room within a second, output is dropped, and
the log later says how much.

## The cost

One more thread in each node.

## The test

The first test in `tests/faults/test_stalled_node_folder.py`.
