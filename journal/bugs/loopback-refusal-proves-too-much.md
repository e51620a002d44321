# A failed dial to a loopback address had healthy nodes declared dead

## How it showed

When a second machine joined, it declared dead the first machine's nodes that listened on loopback, and their actors
died. A stranger who listened at `::1` could do the same to nodes that advertised `localhost`.

Found by the independent review of a92818d.

## The cause

The dialler took any refusal or wrong answer at a loopback address as proof of death, although that address may lead to
another machine's loopback, or to another socket than the node's.

## The fix

A node says on which loopback interface it listens, and with which kind of address (`daemon/loopback.rs`). Only a node
on that same interface takes a failed dial as proof, and it dials that very socket.

That alone left a cluster in which tasks ran, but the second machine could not copy the job history to the nodes on
loopback, and so never caught up. A node therefore reads the membership before it joins, and refuses to make such a
cluster.

## The cost

`Member` has a new field, and a join takes one more connection and one more copy of the membership. A node behind a
tunnel on loopback is now only silent when the tunnel refuses a connection.

## The test

The first three tests in `tests/faults/test_false_proofs.py`, and the unit test in `loopback.rs`.
