# A join failed if the first name in its list did not resolve

## How it showed

A node that was given `--join=retired:7400,living:7400` and no `--listen` was refused by the living node.

Found by an independent tester of operations.

## The cause

The node chose its own address by the route to the first name alone, and fell back on loopback.

## The fix

It takes the route to the first name that has one.

## The cost

None.

## The test

`test_a_name_in_the_list_that_does_not_resolve_does_not_keep_a_node_out`, in `tests/faults/test_joining.py`.
