# A drain left with a silent driver's finished results

## How it showed

A driver was cut off for half a minute. Its tasks finished, the scaler drained their nodes, and a task with no retries failed for good.

Found by a black-box test of drains.

## The cause

A result that its owner had not acknowledged was no load, and a drain did not wait for an owner that had been given up on.

## The fix

Such a result counts as a task, for the scaler and for a drain. A drain whose `--timeout` runs out still ends it as it does a running task, and says so.
**Still open:** a drain with the default timeout, or less, leaves once the owner is given up on. Waiting there too held up drains for results that a paused driver had read and not yet acknowledged.

## The cost

Such a drain takes its whole timeout, and the scaler keeps that node for up to the hour that a silent driver has.

## The test

The staged `a_drain_that_has_time_left_keeps_a_finished_result_for_its_silent_owner`.
