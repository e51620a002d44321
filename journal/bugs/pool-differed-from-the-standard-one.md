# `Pool` silently differed from the standard pool

## How it showed

Functions did not see the initializer's globals. `close` and `join` dropped 48 of 50 items of an `imap`. Errors arrived
as values, and callbacks overlapped.

Found by the independent review of a92818d.

## The cause

cloudpickle gives each copy of a script's function its own globals. An `imap` was submitted only as it was read, and
followed Ray in returning errors. Callbacks ran on a pool of threads.

## The fix

A pool's process keeps one namespace for each module, and a name that it has changed keeps its value. `close` submits
the rest of each `imap`, whose iterator raises errors. A lock lets one callback run at a time.

## The cost

The globals of a script's function are pickled twice more for each chunk, to tell whether they have changed. A program
that looked for `PoolTaskError` among the results of `imap` now gets the exception.

## The test

`tests/libraries/test_multiprocessing_pool.py`. The test that expected an error as a value was replaced by one that
expects it to be raised.
