# A follower lost its cluster in a rolling restart

## How it showed

`treadle logs --job --follow` printed nothing after the last node had been restarted, and exited with 75, although the
job succeeded.

Found by an independent tester of the operator's tools.

## The cause

It asked only the nodes that it had first heard of for a new list of nodes, and refused their successors at the same
addresses.

## The fix

It takes the list from whichever node answers at a known address, or else from `--address`.

## The cost

None.

## The test

`test_a_follower_keeps_up_with_its_job_when_every_node_has_been_replaced` in
`tests/operations/test_truthful_commands.py`.
