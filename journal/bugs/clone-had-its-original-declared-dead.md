# A clone of a machine had its original declared dead

## How it showed

A cluster was grown with clones that still had their originals' host names. The originals' actors ended, and saved objects were
lost for good although every node was running.

Found by an independent tester of operations.

## The cause

A node takes its own answer at a member's address for proof that the member is dead. But on each machine the name led to
that machine itself.

## The fix

If the cluster lists a member with the joining node's address, the node first has its seed dial that member, and refuses to join if
it answers. [A later fix](clone-joined-while-its-original-was-paused.md) made the rule stricter.

## The cost

A node that replaces one which is not yet known to be dead takes two more handshakes to join, and up to 3 s more if the name
still leads the seed to a machine that is off. A member that the seed cannot reach in that time counts as replaced. There is a
new administrative request, `Dial`.

## The test

`test_a_clone_of_a_running_machine_cannot_join`, in `tests/faults/test_same_names.py`.
