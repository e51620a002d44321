# A healthy node was forgotten through a tunnel

## How it showed

`treadle forget`, without `--force`, ended a healthy node and all that it held, when the operator reached the cluster through a tunnel.

Found by a tester.

## The cause

The check that the node no longer answers was made only from the command's machine, which could reach no advertised address.

## The fix

The node at `--address` dials it too, during the same second.

## The cost

One more connection for each node that is named.

## The test

`test_a_node_that_answers_its_cluster_is_not_forgotten_through_a_tunnel`
