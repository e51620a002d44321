# One full disk made results unrecoverable

## How it showed

The black-box check lost 55 deterministic results for good. Their tasks had been forgotten while one or two disks of five
were full. In another run no disk was full, but a node was out of file descriptors for 6 s.

Found by the independent tester who ran the black-box check.

## The cause

A node whose spills failed, for whatever reason, at once asked the processes that keep lineage to give it up. Nobody asked
whether other disks had room. The driver then forgot every inherited task, wherever its inputs were.

## The fix

Only a write that finds no space makes a disk full, and a full disk alone asks for nothing. A commit or a repair first
tries every other node. Only then does it ask the full nodes to make room, and try them once more. Their keepers give up
the tasks, their own or inherited, that may keep something on those nodes.

## The cost

When every disk is full, a replica is sent to the full nodes twice, and each such commit can take 2 s longer. The protocol
has the new message `MakeRoom` and the new answer `NoRoomUnlessMade`.

## The test

`test_one_node_that_cannot_spill_costs_no_lineage_while_others_have_room`, and
`test_what_is_kept_only_for_reruns_gives_way_when_every_disk_is_full` for the other side.
