# First imports raced with each other, and with the exit

## How it showed

A threaded actor whose first calls brought an array and a dict of arrays was left with a broken NumPy. A driver that
ended while a daemon thread was in `get` sometimes aborted.

Found by the independent review of a92818d.

## The cause

Two threads entered NumPy by different modules, and Python broke their deadlock by handing one a half-made module. At
exit, the daemon thread imported the hooks outside the guard that keeps Python from unwinding it through Rust.

## The fix

Decoding imports through `_serialization.imports`, in which threads take turns and a package comes before its modules. A
thread waits at most 5 s for its turn, so this cannot deadlock. Imports, properties and comparisons go through
`interpreter::call`.

A finalizer or a signal handler can interrupt the import of NumPy, pyarrow, Polars or pandas on its own thread. It cannot
wait for that import, and half a library gave it `ImportError` or `AttributeError`. A value that needs one of these
libraries now raises `RaySystemError` there, which says what to do, before anything more is imported.

## The cost

A pickle that names a class takes a few microseconds longer to load.

## The test

`test_threads_may_meet_a_library_at_the_same_moment`,
`test_a_signal_handler_may_read_a_value_while_its_library_is_first_imported` and
`test_a_daemon_thread_that_is_waiting_does_not_abort_a_driver_that_ends` in `tests/api/test_reentrancy.py`.
