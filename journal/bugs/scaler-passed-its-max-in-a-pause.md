# A pause took the scaler past `--max`

## How it showed

Two of the operator's three nodes paused, and the scaler started two more under `--max 3`.

Found by a black-box test of the scaler.

## The cause

Only the pool's own absent nodes were counted.

## The fix

The operator's nodes count too, until they are dead or have expired.

## The cost

At `--max`, a node of the operator's that has vanished is replaced only once it is forgotten, or after an hour.

## The test

`the_operators_own_nodes_count_towards_the_greatest_size_while_they_do_not_answer` in `cli/scale/tests.rs`, and `tests/fixed_issues/scaler_exceeds_max_when_a_node_pauses.py`.
