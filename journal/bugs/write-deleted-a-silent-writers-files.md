# A write deleted a silent writer's files

[Markers](../markers.md) have replaced the repair that this describes. b26e5de2 has it, and its tests.

## How it showed

A writer on another machine paused in its commit, with its node. A second write of equal bytes removed its files, and the
first then woke and succeeded. Found by a review of the fixes to the writers, and repeated with a paused node.

Three more ways to lose confirmed files showed in unit tests. A write could not remove its own intent. A failed commit
undid names that another had since written. An intent was declared after a commit of the same names had looked for it.

## The cause

A job counts as ended once its node is given up on, and nothing told its author. The marks of taken names were made only
before a commit, and an undo ignored them.

## The fix

The author marks its intent as finished, a remover marks it as claimed, and each then looks for the other's mark. The
remover leaves a finished commit alone, and an author that was claimed, or has lost files with its intent, raises.
Never counting a silent node's job as ended was rejected: every rerun after a machine's loss would double rows.
A commit marks its names again when it is done, and an undo spares them, or everything if its intent is gone.

**Still open:** if two commits of one name are cut short, the file is in no intent, and a rerun with other names doubles
it. Marking only after the commit would mend that, but lets a third write remove the file just before it is confirmed.

## The cost

One more listing of the output, and one more folder for each intent. A rerun that may not write in the first's intent
keeps its files. That, and an undo that spared everything, [doubled rows](guarded-commits-doubled-rows.md).

## The test

`tests/libraries/test_markers.py` has this case, under the rule that has replaced the fix.
