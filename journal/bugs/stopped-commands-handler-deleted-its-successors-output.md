# A stopped command's handler deleted its successor's output

## How it showed

A job's node was killed, and its `--id` was stopped and submitted again. The old SIGTERM handler then deleted the output of the new job, which had succeeded.

Found by a black-box test of the operator's commands.

## The cause

A stopped record was taken to mean that the command had ended, although any node can record a stop.

## The fix

Unless the old job's own node answers, the new job waits for as long as the old command may take to end.

## The cost

Such a submission starts 3.5 s later.

## The test

`tests/fixed_issues/stopped_commands_handler_deletes_its_successors_output.py`.
