# A replaced machine had its replacement declared dead

## How it showed

A machine was cut off, and replaced by one of the same name. It came back while a third node still had its old address for that name.
Both machines' nodes then exited, and the replacement's actors were lost.

Found by an independent tester of operations.

## The cause

The third node dialled the replacement, and reached the old machine. Another node's answer at a member's address was proof of that
member's death, even if the node that answered was listed as dead.

## The fix

Such an answer counts only as a refusal (`Cluster::on_replaced`).

## The cost

None. The cluster forgets a dead node after an hour, so a name must not lead to the old machine for longer than that.

## The test

`a_dead_node_that_answers_at_its_successors_address_proves_nothing`, in `crates/treadle-core/src/node/cluster/tests.rs`.
