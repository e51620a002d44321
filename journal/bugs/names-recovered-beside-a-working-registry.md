# Names were recovered beside a working registry

## How it showed

Found by a tester, who cut one of three nodes off from the other two, and ran `treadle recover-names` at its address from a machine
that reached all three. The command succeeded, and the cluster then had two registries that both answered. The new one would have
retired the old one when the partition healed, and so undone every change that the majority had confirmed meanwhile.

## The cause

The command was meant to refuse while a voter is silent. But it judged that by its own connections, while the call that had failed
had gone by the node's.

## The fix

A node counts as heard only if the command reaches it, and the node that is to found the new registry lists it as running.

## The cost

None. The manual already said that each silent voter must first be brought back or forgotten.

## The test

`test_names_are_not_recovered_at_a_node_that_is_cut_off_from_a_working_registry`.
