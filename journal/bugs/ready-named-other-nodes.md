# `/ready` gave anyone another node's address

## How it showed

While a node caught up, its `/ready` named the host and port of the node that it waited for. Addresses need Prometheus's token.

Found by an independent tester of operations.

## The cause

The probe passed on the sentence that `treadle status` prints.

## The fix

The probe says "a node".

## The cost

To learn which node it is, use `treadle status`.

## The test

`test_the_readiness_probe_says_what_it_waits_for_but_names_no_node` in `tests/faults/test_repair.py`.
