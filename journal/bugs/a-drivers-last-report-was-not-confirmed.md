# Jobs that ended during a short fault were listed wrongly

## How it showed

A driver that exited with status 3 while its node was paused was listed as succeeded. Drivers that finished while their
node was cut off stayed lost, and their actors ran on.

Found by the independent review of a92818d.

## The cause

The last report and the goodbye were written to a closing link, and nobody confirmed them. The report claimed success
before the exit status was known, and the correction got two seconds at one node.

## The fix

A driver sends its last report again over a new connection, to one node after another, until one confirms it. That node
also ends the job. At exit the first report claims no outcome, and the confirmed one waits for the exit status. If that
never comes, the job is lost.

The first version did this inside `shutdown`, which then took 12 s beside a frozen node instead of the promised two, and
gave up for good after that. A thread now does it, for up to an hour. `shutdown` waits for that thread only within its two
seconds, and the process's exit waits until it has tried for twelve.

## The cost

Each shutdown makes one more connection, and the exit takes up to 12 s more if no node answers. `DriverReport` and
`Hello::ExitingDriver` changed. [A later fix](finished-job-was-listed-as-lost.md) covers a driver that exits without
reaching any node.

## The test

The tests of paused, frozen and cut-off nodes in `tests/faults/test_job_endings.py`, and the unit tests in `job_history/recorder.rs`.
