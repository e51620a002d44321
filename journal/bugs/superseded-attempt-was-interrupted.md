# An attempt that had lost to another was interrupted

[A later rule](losing-attempt-overwrote-later-output.md) replaced this fix and its tests.

## How it showed

After a pause of 7 s a task's second attempt wrote its file and returned. The first attempt then woke, opened the file
again and was interrupted, which left the file cut short.

Found by the independent review of a92818d.

## The cause

`Tasks::abandon` cancelled the attempt, and its worker raised `KeyboardInterrupt` in it. The same was done to the
children of such an attempt. A thawed worker also ran without a slot.

## The fix

An unwanted attempt is dropped only if it has not started. The owner lists it until its node reports on it, so that
`cancel` still reaches it, and an idle worker does not retire meanwhile. A thawed worker's slot counts again. Only a task
whose owner has died is still interrupted unasked, and the simulator's oracle checks that.

## The cost

A losing attempt holds its CPUs until it ends. `ChildPolicy` has a new variant, `Orphaned`, which changes the protocol.

## The test

`tests/faults/test_superseded_attempts.py`, and
`an_attempt_that_has_lost_to_another_is_interrupted_only_if_a_user_cancels_its_task` among the staged faults.
