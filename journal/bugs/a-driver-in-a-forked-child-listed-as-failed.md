# A driver that ended with `os._exit` was listed as failed

## How it showed

A driver in a `multiprocessing.Process` got its answer and exited with 0, and the history said that it had crashed. So it
did for a script that called `os._exit(0)` itself.

Found by the independent review of a92818d.

## The cause

A forked child ends with `os._exit`, which runs no exit handler, so the driver never shut down.

## The fix

In a driver that joins a cluster, `init` wraps `os._exit` so that it reports the status first. The wrapper keeps the GIL
and does not shut down, because a thread that was woken from `get` could otherwise run on, and exit with another status.

## The cost

`os._exit` is replaced in such a driver, and waits up to 12 s if no node answers. The soak's abrupt drivers call
`posix._exit` instead, so that they stay abrupt.

## The test

The tests of a forked child and of an immediate exit in `tests/faults/test_job_endings.py`.
