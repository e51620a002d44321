# A short deadline is missed for a command that ignores SIGTERM

## How it showed

With `--deadline 4`, a node whose submitted command ignored SIGTERM exited after 6.2 s. The drain failed, and the job was recorded as lost.

Found by a tester.

## The cause

A command is told to end at half of the notice, and is killed three seconds later. The node's process waits for that, and then saves the job's record.

## The fix

A node that leaves at its deadline kills its commands at once.

## The cost

With a deadline of under 8 s, a command has less than three seconds after SIGTERM.

## The test

`tests/faults/test_commands_at_a_deadline.py`. The script that timed a node's exit passed too.
