# A replaced pod never became ready

## How it showed

After a crashed pod was replaced, `/ready` failed for ever, and the objects that were lost with it never got a final error.

Found by an independent review of 0.1.0.

## The cause

A death is proved by another node answering at the same address. The manifest advertised the pod's IP, which a StatefulSet does not keep.

## The fix

Pods advertise their DNS names. Reading the code showed a second hazard, which no run did: a node looked up each peer's name for heartbeats once, so a stale answer
from DNS would have been used for good. It now looks each one up every 5 s.

With names that were 5 s stale the new pod was ready after 8 s. At 25 s its node gave up joining, and joined when it was restarted, as
Kubernetes would do. All of this ran in network namespaces, and not in Kubernetes.

## The cost

One lookup every 5 s for each neighbour that advertises a name. A driver in another namespace must be able to resolve the pods' names.

## The test

`test_a_pod_advertises_the_name_that_its_successor_will_have` in `tests/operations/test_deploy.py`, and
`pings_follow_a_node_to_its_new_address` in `treadle-net`.
