# A worker that ended dropped its last writes

## How it showed

Files that an actor or a `max_calls` task had left open were empty, and work in a `ThreadPoolExecutor` was never done.

Found by the independent review of a92818d.

## The cause

A forked worker leaves by `os._exit`, and ran only the `atexit` functions before that.

## The fix

`_worker/wind_down.py` also collects cycles, waits for threads and pools, flushes every open file, and closes compressed files and archives.

## The cost

An exit takes a few more milliseconds, or up to 20 s if a thread that is not a daemon never ends. An actor keeps its resources meanwhile.

## The test

`test_a_worker_that_ends_finishes_its_writes`.
