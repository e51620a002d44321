# A node that joined through another new node never caught up

## How it showed

Two nodes were started together, and the first address in one's `--join` was the other's. That node was listed as alive at
once, while the only copies of some objects were on a silent machine. A rolling restart would have gone on.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A node decides whether it must catch up from the membership that it is welcomed with. A node that is itself still joining
welcomes it to what looks like a new cluster.

## The fix

A node that is still joining is used only after the next eight addresses in the list have been tried.

That still let the nodes of a restarted machine join each other when their cluster was out of reach, and they were alive at once.
So a new node of the same machine is not used while the list names another machine. If no such machine answers, each node fails to
start, as a machine's only node always did.

## The cost

When a new cluster starts, each listed machine that drops packets delays a node's start by 10 s. The nodes of its
first machine need another listed machine to start within ten seconds.

New nodes on two machines that reach only each other still form a cluster, and are alive. A rolling restart never has two machines
new at once. Nor can they do otherwise: they see exactly what the first two machines of a new cluster see while the third is
switched off, and a dead node that held nothing must not block a join.

## The test

`test_a_node_catches_up_although_the_first_address_in_its_list_is_of_a_node_that_is_still_joining` in
`tests/faults/test_catching_up.py`, and
`test_the_new_nodes_of_one_machine_are_no_cluster_while_a_listed_machine_does_not_answer` in `tests/faults/test_joining.py`.
