# A follower moved to another cluster

## How it showed

A second cluster was started on the machine, and the first one's node was paused. `submit` then printed nothing more of
its job, and exited with 75.

Found by an independent tester of the fixes.

## The cause

[The fix for rolling restarts](follower-lost-a-restarted-cluster.md) looked "auto" up again, which by then meant the
second cluster.

## The fix

A command connects again only with the key that it began with.

## The cost

None.

## The test

`test_a_follower_does_not_move_to_another_cluster_while_its_own_is_paused` in
`tests/operations/test_truthful_commands.py`.
