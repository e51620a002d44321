# `drain` and `up` reported success too early if nobody read their output

## How it showed

`treadle drain NODE | head -1` exited with 0 while the node was still draining, and `treadle up` did the same while its
node was catching up. A script would then have rebooted the machine, or gone on to the next.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A broken pipe ends any command with success, which suits a listing. These commands print while they are still waiting.

## The fix

A line that is printed in the middle of the work cannot end the command (`say_meanwhile`). That includes the address
that `treadle node` prints.

## The cost

None.

## The test

`tests/faults/test_unread_commands.py`.
