# `Pool.terminate` ended nothing after `close`

## How it showed

A closed pool's process waited for a child that never ended, and still ran 70 s after `terminate` and `join`.

Found by an independent tester of earlier fixes.

## The cause

`close` retires the idle processes, and the pool kept only the refs of their last calls.

## The fix

The pool keeps the handles of those processes until they have finished, and `terminate` kills them.

## The cost

As with a standard pool, a `with` block that ends after `close` and before `join` can cut exit handlers short.

## The test

`test_terminate_ends_a_process_that_is_stuck_in_an_exit_handler` in `tests/libraries/test_multiprocessing_pool.py`.
