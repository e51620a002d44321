# A driver behind a tunnel recovered late

## How it showed

A driver could reach only its first node, in a cluster of seven. That node was partitioned for 20 s. Reads still gave errors that
are not final 5.7 s after the heal, where 5 s are allowed.

Found by an independent tester of the core.

## The cause

The driver dials its candidates one after another, for a second each, and its first address came after up to six others.

## The fix

A driver that has no node tries its first address again after every two others (`owner/session/failover.rs`). Dialling all at once
was rejected, since each greeting that a node accepts counts as a move.

## The cost

If the first address is the one that has failed, a driver that needs more than two dials moves up to half as much later.

## The test

`every_machine_is_tried_before_any_is_tried_twice_and_the_first_address_is_tried_in_between` in `owner/session/failover.rs`.
