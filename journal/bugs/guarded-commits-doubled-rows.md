# The guards of confirmed files doubled rows

[Markers](../markers.md) have replaced the repair that this describes. b26e5de2 has it, and its tests.

## How it showed

A rerun gave 62 of 60 rows in two cases. Another job appended to the folder just before a failed commit's undo, or
another user reran a killed commit. Found by a review of
[the fix for a silent writer](write-deleted-a-silent-writers-files.md), with real drivers.

## The cause

Each write that succeeded withdrew every given-up intent, and an undo without its intent spares every file. And an
intent was made under the umask, so another user could not claim it.

## The fix

A failed commit marks its intent while it is being undone, and other writes leave that intent unless its author has
ended. Leaving every given-up intent of a living author was rejected: one whose undo had failed would outlast its rerun.

Giving the intent the output's group and mode was tried for the other user, and undone. It followed a link that replaced the intent, and so opened
a private folder, and it took an ACL's mask for the group's rights. Doubled rows are the lesser harm, so that case is open.

**Still open:** a writer that was taken for ended loses its intent, so its undo removes nothing when it wakes. Removing
its files anyway could delete those that the other write has confirmed under the same names. Doing so only for names with
the write's own uuid should be safe, but was not tried.

## The cost

One more folder during an undo.

## The test

`tests/libraries/test_markers.py` has this case, under the rule that has replaced the fix.
