# A loss on another machine is not final until its node is restarted

## How it showed

The node with a result's only copy was killed, on another machine than the driver's. The error was still not final 45 s
later. It became final at once when the node was restarted.

## The cause

A refused dial [proves a node's death](loopback-refusal-proves-too-much.md) only on the dialler's own loopback.
Elsewhere a firewall may refuse in the same way, so the node counts as silent.

## The fix

This bug is open, and no fix was built. Taking the refusal as proof would declare saved objects lost behind such a
firewall.

## The cost

None.

## The test

`tests/known_issues/promise/loss_on_another_machine_is_not_final.py`, which is expected to fail.
