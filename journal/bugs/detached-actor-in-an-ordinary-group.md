# A detached actor in an ordinary group was told that the group had been removed

## How it showed

Its first call raised `ActorPlacementGroupRemoved`, while the group was in use.

Found by a tester.

## The cause

The actor belongs to its keeper's job, to which another job's ordinary group looks like one that was forgotten.

## The fix

Creating it raises a `ValueError` that says to detach the group. The group is looked up by its id, so the plain handle from `get_current_placement_group` counts as detached if its group is.

## The cost

One more read of the registry when a detached actor is created in a group.

## The test

`test_bad_arguments_are_refused_and_take_no_name` in `tests/actors/test_detached.py`.
