# `treadle prometheus` named only two of four nodes

## How it showed

The configuration is meant to ask three nodes for the list of targets. For a cluster of four it asked two.

Found by an independent tester of operations.

## The cause

The step through the list of nodes was rounded up.

## The fix

Each of the three places is computed by itself.

## The cost

None.

## The test

`test_prometheus_is_told_to_ask_three_of_four_nodes`, in `tests/operations/test_prometheus.py`.
