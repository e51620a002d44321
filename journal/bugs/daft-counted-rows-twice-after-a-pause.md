# Daft counted rows several times, or hung, after a pause

## How it showed

One node of three was paused or cut off for over 15 s. A plain `groupby().sum()` then gave 4,300 for 100 ones, with no
error. Other queries hung for minutes while the woken worker filled its memory. In some runs a query failed because the
node fell silent as its worker was starting. A `limit` could give the wrong number of rows.

Found by an independent tester of the clients.

## The cause

Daft submits a task again at once after any `ActorUnavailableError`, often to the same actor. Treadle keeps each call to
a silent actor queued, so all the copies ran together when it woke, and Daft's engine merged their input.

## The fix

`install_as_ray` adapts Daft's scheduler, which now kills a worker that has been given up on. Daft runs that worker's
tasks elsewhere, and starts another when the node is back. The counters of running limits are first told to refuse the
worker, since what it has sent arrives before the kill does. A start of workers that meets a silent node is made once
more, without that node.

Two general cures were weighed. If the error were no `ActorUnavailableError`, Daft's queries would fail for as long as a
machine is gone. If it ended the call, an actor's calls would no longer stay queued through a pause. Modin, Dask,
`ActorPool` and `Pool` do not repeat a call after it.

## The cost

A worker of Daft's that is silent for 15 s is replaced. With Daft's `flight_shuffle`, which is not the default, the
worker serves the pieces that it has made, so a query that still needs them may fail.

## The test

`test_each_row_counts_once` in `check/libraries/test_daft_under_faults.py`, and
`test_daft_replaces_a_silent_worker_and_its_limits_refuse_that_worker_first` in `tests/libraries/test_as_ray.py`.
