# The scaler stopped working machines in a partition

## How it showed

The scaler's contact was cut off while four machines joined through another node. All four were stopped for not joining, and half of 60 saved results were lost.

Found by a black-box test of the scaler.

## The cause

The membership came from the first node that answered, and a machine that it had not heard of counted as never having joined.

## The fix

A plan that stops or forgets anything is made again after every node, silent ones too, has been asked for its members. If any does not answer, only machines that have drained, have ended or are still queued are stopped.
A machine whose stop has to wait is replaced, and counts towards `--max`. The first version did neither, as an independent test showed.
Asking every node at every look would cost the square of the cluster's size each second.

## The cost

While a node is silent, for up to an hour or until it is forgotten, a machine that failed to boot or whose node crashed keeps running.

## The test

`tests/fixed_issues/scaler_stops_working_machines_in_a_partition.py`, and `a_machine_that_may_have_joined_unseen_is_stopped_only_once_every_node_has_answered` in `cli/scale/tests.rs`.
