# Two nodes that restarted in a short partition never rejoined

## How it showed

Two nodes that could reach only each other for 8 s formed a cluster of their own for good.

Found by the independent review of a92818d.

## The cause

The other addresses in `--join` were dialled once, and only the first eight of them.

## The fix

A node goes on dialling, eight addresses every five seconds, until each has answered or is a running member's.

## The cost

An address that never answers is dialled for as long as the node runs.

## The test

`test_nodes_that_start_in_a_partition_join_the_rest_of_their_list_when_it_heals` in `tests/faults/test_joining.py`.
