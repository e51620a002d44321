# The scaler drained the node at its own address

## How it showed

With `--address localhost:PORT`, the scaler drained that node, and could not be started again.

Found by a black-box test of the scaler.

## The cause

The two spellings of the address were compared as text.

## The fix

The scaler keeps the address that the node itself advertises.

## The cost

None.

## The test

`tests/fixed_issues/scaler_drains_the_node_at_its_address.py`.
