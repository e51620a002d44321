# The scaler ignored a group's `topology_strategy`

## How it showed

A group that had to be in one rack waited for ever, since the scaler saw room for its bundles in two.

Found by a black-box test of the operator's tools.

## The cause

The backlog listed the bundles without their label.

## The fix

The scaler chooses one domain for each such group: the one that it is in, one that can take it whole, or that of new nodes.
An empty pool's machines may label themselves, so they are tried. The first version missed that, as an independent test showed.

## The cost

None.

## The test

`tests/fixed_issues/scaler_ignores_a_groups_topology_and_never_grows.py`.
