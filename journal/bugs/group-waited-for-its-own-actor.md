# After a pause, a group waited for what its own actor held

## How it showed

The only node with a GPU was paused for over 15 s. The group's actor there answered again, but the group stayed `RESCHEDULING`, and its tasks hung.

Found by a black-box test of the actors.

## The cause

The creator told a silent node to give its bundles up before it had another place for them. The actor kept its GPU outside any bundle, so the bundle could never be reserved again.

## The fix

The old node is told only when the new places are committed. If it answers first, it keeps the bundles.

## The cost

None.

## The test

`test_a_bundle_that_has_found_no_other_place_stays_with_its_actor_on_the_node_that_was_paused`, in `tests/scheduling/test_room_after_a_silence.py`.
