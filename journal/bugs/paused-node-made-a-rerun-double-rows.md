# A paused node made a rerun double rows

[Markers](../markers.md) have replaced the repair that this describes. b26e5de2 has it, and its tests.

## How it showed

A driver on another machine was killed in its commit. Its rerun kept the files that it repeated, since a third node
paused for a few seconds. Found by a black-box test of the fixes to the writers.

## The cause

A job counts as ended when every running node reports that it does not have it, and a suspect node is not asked.

## The fix

While no report lists the job and one is missing, the write asks again, for up to 20 s.

## The cost

That wait, only for a write that finds another's intent while a node is silent.

## The test

`tests/libraries/test_markers.py` has this case, under the rule that has replaced the fix.
