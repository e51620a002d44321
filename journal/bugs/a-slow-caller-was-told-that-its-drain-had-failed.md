# A slow caller was told that its drain had failed

## How it showed

`treadle drain` exited with "lost touch with the node before it had finished draining", although the drain had succeeded. It
did so whenever the command was held up for over a second as the node left.

Found by a tester, who delayed the command's system calls after `test_drain_returns_when_the_nodes_folder_is_free` had failed once
under load. That failure's output was not found, and it has a second possible cause. The test makes and removes 10,000 folders, and took
from 2.5 to 23 s on a busy machine. The command waits 30 s for the removal, and then returns with a warning.

## The cause

The caller learns the outcome by asking again and again. The node waited for its next request only for the one second that it allows for
goodbyes to its peers. They have a failure detector to fall back on, and the caller has nothing.

## The fix

The node waits up to 10 s for a caller that is still connected.

## The cost

A node whose caller is stopped exits up to 9 s later.

## The test

`test_a_caller_that_was_paused_while_its_node_left_still_learns_that_the_drain_succeeded`.
