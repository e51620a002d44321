# A restarted node was listed as alive before the repairs were done

## How it showed

A rolling restart that waited as the documents said lost up to 60 of 60 objects. It did so when the last copies were on a
silent or degraded node, when a disk was slow, after a pause of 5 s, and beside a full machine. `status --brief` and
`nodes()` listed a node at a new address as alive about 15 s before `status` did.

Found by the independent review of a92818d.

## The cause

A holder said that its repairs were done when it had nothing left that it could copy just then. A load of over 15 s, a
moment with no target and one failed copy each counted as that. The joining node did not wait for a node that it had given
up on, and nobody asked the owners. The state was only in the node's own report, which two of the listings did not read.
A large store also answered from a verification that could be 27 minutes old.

## The fix

A holder answers from the shortage itself, and not from the state of its copying. It takes its answer back if a shortage
appears later. When the joining node stops waiting for a silent node, every owner is asked whether an object has replicas
only there. An owner that is silent too is judged by the nodes that it last watched. Each verification reads the replicas
again. The state is gossiped, and a node that has only been met counts as catching up until it says otherwise.

A node that joins also lists its predecessor as silent at once. For up to a second it had listed it as alive, at its own
address, and a script that waited for that address went on to the next machine and lost objects.

## The cost

`treadle up` and `/ready` wait without limit while a copy cannot be made, or while a job holds an object whose only copies
are on a silent node. Every join makes each node read all its replicas once, which takes as long as its disk needs. A
member's gossiped state has a new flag, and `AwaitRepairs`, its answer and `VerifyReplicas` changed. `nodes()` has the
new state `catching up`, in which `Alive` is false.

## The test

`tests/faults/test_catching_up.py`, and the unit tests in `catch_up.rs`, `scrub_planner.rs` and `cluster/tests.rs`.
