# A stopped driver's `get` ignores its timeout while its command's node is paused

## How it showed

A submitted job was stopped while the node that ran its command was paused. `get(timeout=1)` did not return until the node went on.

Found by a tester of the fixes, by reading.

## The cause

The driver [holds all its calls](stopped-job-went-on-and-succeeded.md) until that node knows of the stop, for up to an hour.

## The fix

None was made. A `GetTimeoutError` lets the program go on or exit, and its command then takes its next step although it was stopped.
That is the wrong answer which a limit of 15 s on this wait had allowed, and it is worse than the wait. The job is ended as soon as the
node goes on or dies.

## The cost

None.

## The test

`tests/known_issues/hang/stopped_driver_ignores_its_timeout.py`, which is expected to fail.
