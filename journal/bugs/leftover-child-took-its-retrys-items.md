# The child of an attempt that had raised took its retry's items

## How it showed

A child had read one item when its parent raised. It went on to take what was put after the retry had begun, and the retry missed that.

Found by a tester of the fixes.

## The cause

The queue asked an attempt's owner before its first take, and afterwards only once a second.

## The fix

It asks before every take for a task that retries exceptions. Other tasks need no question, since a retry is given whatever a lost attempt takes.

## The cost

One more round trip for each take of such a task. If its owner is silent, the take waits until the owner is given up on.

## The test

`test_a_child_that_has_read_takes_nothing_once_its_attempt_has_raised`.
