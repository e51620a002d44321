# A drain waits for a silent driver

## How it showed

In a run of the black-box check, a machine lost power together with its driver, and came back. Two minutes later a drain of
another machine, with a timeout of 5 s, had not ended after a minute. It was waiting for two workers. In a directed case, one
actor of the silent job had passed the ref of a saved `put` to another, and that was enough. `treadle drain` failed after 35 s,
and blamed tasks and actors that the worker had created, though it had none. Nothing was lost.

## The cause

A worker that exits hands its records to its driver, and waits for the driver's answer unless the driver has them all already.
A silent driver's job lasts for an hour.

## The fix

None has been tried yet. Leaving at once would lose the objects if the driver came back. The records could instead be left with
two other nodes until the driver is heard again. Meanwhile `treadle stop` of the silent job lets the drain end.

## The cost

None so far.

## The test

`tests/known_issues/hang/drain_waits_for_a_vanished_driver.py`.
