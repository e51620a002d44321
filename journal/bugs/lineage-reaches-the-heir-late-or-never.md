# The driver had a result's record, but not its task

## How it showed

A task returned the ref of a saved, deterministic child. If its node was killed within a tick, the child's result was lost for good with
its copies. So it was, at any later time, if the ref had been returned while the child was being run again.

## The cause

A worker sent the driver such a child's task only at its next tick, and left out for good a task that was unfinished just then.

## The fix

The tasks are sent as the outer task finishes, together with its result, or else as the child finishes. A task that is being run again is sent too.

## The cost

One more message for each result that has such refs inside. The result does not wait for that message to be acknowledged. So a short
window remains, and it is still a tick for a child that finishes between the return and the heir's request, for a chain of over 256 KiB, and for tasks whose inputs must be stored first.

## The test

`test_a_result_is_computed_again_if_its_owner_dies_as_soon_as_it_has_returned_the_ref`, and
`test_a_result_whose_ref_was_returned_during_its_rerun_is_computed_again_after_its_owners_death`. What is left is shown by
`tests/known_issues/loss/crash_just_after_a_return_loses_the_lineage.py`.
