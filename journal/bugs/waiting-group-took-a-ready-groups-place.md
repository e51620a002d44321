# A waiting group took a ready group's place

## How it showed

A program made two groups where one fitted, to use them in turn. It hung if it was paused for 20 s, or if the first group's machine was replaced:
the second group was then ready, and the first waited for it.

Found by a tester of placement groups.

## The cause

A group that had lost bundles began again with no ticket, so it was junior to every group that had ever been refused. Its creator also went on
believing the node's last report, in which the lost bundles still took up the room.

## The fix

Such a group has the first ticket, and a node's report is out of date once it has lost a bundle. The second part is for a group on several nodes,
which would otherwise have no plan until all had reported, while a smaller group took the first.

## The cost

A group of another job, or of a creator that was not paused, can still take the room that a silent creator has lost.

## The test

`test_a_group_that_has_lost_its_node_goes_before_one_that_has_only_waited`, and
`test_a_silence_ends_what_superseded_ancestors_have_left_and_costs_no_other_state_or_place`.
