# A short deadline is missed for a command that ignores SIGTERM

## How it showed

With `--deadline 4`, a node whose submitted command ignored SIGTERM exited after 6.2 s. The drain failed, and the job was recorded as lost.

Found by a tester.

## The cause

A command is told to end at half of the notice, and is killed three seconds later. The node's process waits for that, and then saves the job's record.

## The fix

**This bug is open.** Nothing has been tried. The node could kill its commands when it leaves, as it does a superseded life's.

## The cost

None yet.

## The test

`tests/known_issues/promise/short_deadline_is_missed_for_a_stubborn_command.py`
