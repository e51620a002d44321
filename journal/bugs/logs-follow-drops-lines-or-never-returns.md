# A follower of logs dropped lines in silence, or never returned

## How it showed

`treadle logs --job JOB --follow` printed only the end of a burst of 2,000 lines, with no warning. It waited for ever
for a job that a drain had ended.

Found by the independent review of a92818d.

## The cause

It read only the 64 KiB in the history, and ignored gaps. It stopped only for a final outcome, and `lost` is not one.

## The fix

It fills a gap from the 4 MiB that the job's node keeps, and warns of any gap that remains, in a node's log too. It
stops when the job is known to have ended, and fails with 75 if the job's driver has vanished with its node or no node
answers.

## The cost

`Tail` has one more field.

## The test

The two tests of a follower in `tests/operations/test_truthful_commands.py`.
