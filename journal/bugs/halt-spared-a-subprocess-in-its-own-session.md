# A halt spared a subprocess that had left the worker's session

## How it showed

A task was cancelled by force in a worker that had to stay. Its subprocess, started with `start_new_session=True`, went on
writing.

Found by an independent tester of the fixes.

## The cause

[A halt](native-call-outlasts-a-halt.md) killed only the worker's process group.

## The fix

It also kills every process that carries the worker's mark, as the worker's end does.

## The cost

A halted worker looks through the machine's processes. Those outside its group get no SIGTERM first.

## The test

`test_a_forced_cancellation_stops_a_daemon_of_a_worker_that_stays`.
