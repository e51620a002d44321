# A drain left with a silent driver's finished results

## How it showed

A driver was cut off for half a minute. Its tasks finished, the scaler drained their nodes, and a task with no retries failed for good.

Found by a black-box test of drains.

## The cause

A result that its owner had not acknowledged was no load, and a drain did not wait for an owner that had been given up on.

## The fix

Such a result counts as a task, for the scaler and for a drain. A node that leaves all the same first gives it to a node that stays, which
delivers it, or passes it on if it is drained in turn. The goodbye says so, and an owner that had attempts there waits for those results before it takes them for lost.

Waiting for the owner was tried first, and held up drains for results that a paused driver had read and not yet acknowledged.

[A later change](../two-sound-copies.md) gave the result a second keeper, and has its owner wait for it however it hears of the node's end.

## The cost

A drain with a long timeout takes all of it, and the scaler keeps that node for up to the hour that a silent driver has. The protocol has two more
messages. An attempt that such a node never reported on is retried up to 8 s later.

## The test

The staged `a_drain_that_has_time_left_keeps_a_finished_result_for_its_silent_owner` and
`finished_results_reach_a_silent_owner_after_their_node_and_their_keepers_have_been_drained`, and `tests/faults/test_results_left_by_a_drain.py`.
