# A pool's exit handler ran on another thread

## How it showed

A pool's process had a `ProcessPoolExecutor`, and committed to SQLite in a `Finalize` handler with a negative priority.
SQLite refused, and the rows were lost.

Found by an independent tester of the fixes.

## The cause

The handlers that follow the wait for children ran on the thread that bounds that wait.

## The fix

Only the wait runs on that thread.

## The cost

Such a handler is waited for without limit, like any other.

## The test

`test_a_late_handler_runs_on_the_thread_of_the_calls_although_the_process_has_a_child` in
`tests/libraries/test_multiprocessing_pool.py`.
