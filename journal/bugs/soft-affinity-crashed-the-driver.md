# A soft affinity that gave way crashed the driver

## How it showed

A driver ended with "overflow when subtracting durations" when a preferred node paused and could start no worker.

Found by the independent review of a92818d.

## The cause

The task's strategy changed while a second attempt was in flight, so that attempt's room was given back to another
scheduling class than it was taken from.

## The fix

An attempt keeps its `Room`, which names the class in which it was counted.

## The cost

None.

## The test

`an_attempt_gives_back_the_room_that_it_took_even_if_a_soft_affinity_has_given_way_since` in `owner/tasks/tests.rs`.
