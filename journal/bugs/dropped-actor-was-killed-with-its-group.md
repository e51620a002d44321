# An actor without handles was halted by its group's removal, unflushed

## How it showed

A function dropped a writer's last handle, and its caller removed the writer's group. No hook ran, every confirmed row was lost, and the job succeeded.

Found by a black-box test of the actors.

## The cause

The removal overtook the drop, and a node halted every actor of a removed group.

## The fix

A node ends those actors in good order, and halts one only if a call runs on for 5 s. To apply the drops first, which is done too, would not have been enough: the drop may be another process's, or may wait for a call.

A black-box test of this fix found two faults. All the actors ended at once, so a hook could not call a sibling. The remover now first gives turns, for up to 5 s, to those of its actors that have a hook and a sibling's handle. And an actor that stayed for its own tasks gave its GPU away. It now keeps that until it exits, and may be killed for it 25 s after the removal.

## The cost

A removed group's running calls go on for up to 5 s, and its actors' resources come free only once they have wound down. An actor that still has handles now runs its hook too.

A hook still finds its sibling dead, and says so, if a process other than their creator removes the group, if it finds the sibling by name, or after those 5 s.

## The test

`tests/objects/test_dropped_actors.py`.

In `tests/fixed_issues`: `removed_groups_gpu_is_given_out_while_its_actor_stays.py`.
