# Daft's key actors were not replaced

## How it showed

A query with `skip_existing` raised "KeyFilterActor filter failed" when a node other than the driver's died.

Found by a black-box test of the libraries.

## The cause

The actors that hold the keys are spread over the nodes, and Daft cannot fill one again.

## The fix

The keys are objects, held by a ledger beside the scheduler. The actors restart, and read theirs from it.

## The cost

The keys are in the object store too. The actors reserve no CPUs, whatever `cpus_per_worker` says.

## The test

`test_skip_existing_outlives_a_node_that_held_its_keys` in `check/libraries/test_daft_surroundings.py`.
