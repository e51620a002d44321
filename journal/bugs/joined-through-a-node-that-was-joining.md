# A node that joined through another new node never caught up

## How it showed

Two nodes were started together, and the first address in one's `--join` was the other's. That node was listed as alive at
once, while the only copies of some objects were on a silent machine. A rolling restart would have gone on.

## The cause

A node decides whether it must catch up from the membership that it is welcomed with. A node that is itself still joining
welcomes it to what looks like a new cluster.

## The fix

A node that is still joining is used only after the next eight addresses in the list have been tried.

## The cost

When a new cluster starts, each listed machine that drops packets delays a node's start by 10 s. New nodes that can reach only each
other still form a cluster, since that is how every cluster begins.

## The test

`test_a_node_catches_up_although_the_first_address_in_its_list_is_of_a_node_that_is_still_joining` in
`tests/faults/test_catching_up.py`.
