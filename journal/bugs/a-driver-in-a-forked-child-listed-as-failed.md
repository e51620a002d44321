# A driver in a child of multiprocessing was listed as failed

## How it showed

A driver in a `multiprocessing.Process` got its answer and exited with 0, and the history said that it had crashed.

## The cause

A forked child ends with `os._exit`, which runs no exit handler, so the driver never shut down.

## The fix

In a process that was forked and has not called `exec`, `init` wraps `os._exit` so that it shuts down and reports the
status first.

## The cost

`os._exit` is replaced in such a driver, and is no longer immediate there.

## The test

`test_a_driver_in_a_forked_child_is_listed_with_the_childs_status` in `tests/faults/test_job_endings.py`.
