# `--retries` made steps and new jobs adopt each other's results

## How it showed

With no fault, three reports in a shell loop gave `[0, 0, 0]` for `[0, 100000, 140000]`. A new job with a failed job's `--id` adopted what that had read from a bad export. A command that ran two drivers at once stopped itself.

Found by a black-box test of resumed runs.

## The cause

The node set `TREADLE_RESUME` for the whole command, to its `--id`. Every driver under that id was then the next life of the one before it, although nobody had vouched for their inputs.

## The fix

The node sets no such variable, and passes on none of its own. A later life used to stop the earlier one's tasks through the run. It now has gossip list the earlier command as ended, and each node stops the jobs of that command's drivers.

## The cost

A command that relied on `--retries` to resume must name its run.

## The test

`tests/operations/test_steps_of_a_command.py`, and `tests/faults/test_replaced_lives.py` for the earlier life's tasks.
