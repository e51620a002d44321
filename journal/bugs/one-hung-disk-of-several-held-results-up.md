# One hung disk of several held results up without end

## How it showed

One of a node's two disks hung. Four of a hundred tasks had not ended after 30 s, although two other nodes were healthy. With a single disk that hung, all ended within 9 s.

Found by a tester of [trimmed runs](../trimmed-runs.md).

## The cause

The hung writes kept their parts in memory, so the store stayed overfull and admitted nothing. It refuses the waiting parts once no write has moved for 5 s. But each new part,
such as a repair, had another spilled to the good disk, and that counted as movement.

## The fix

Writes also count as stalled while any one of them has not moved for 15 s. The waiting parts then go to other nodes.

## The cost

A single disk that takes under about 1 MiB a second may count as stalled too. The node does not carry on with its good disks alone, since the memory of a hung write cannot be taken back.

## The test

`writes_that_go_well_do_not_hide_one_that_hangs`, in `crates/treadle-core/src/node/store/disk_monitor.rs`.
