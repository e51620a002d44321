# One hung mount stopped a healthy disk

## How it showed

A node's second `--dir` held nothing, and hung as a network mount does. The puts on its first disk could no longer be read.

Found by a black-box test of the store.

## The cause

After each read or write, the node asked every disk for its size before it gave the result.

## The fix

With several disks, each is asked on another thread. One that has not answered in 2 s is passed over until it does.

## The cost

On a node with several disks, each such question starts a thread.

## The test

`one_hung_mount_stops_reads_from_a_healthy_disk`, among the fixed issues.
