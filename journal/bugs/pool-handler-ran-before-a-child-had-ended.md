# A pool's exit handler ran before a child had ended

## How it showed

A pool's process had a child that wrote a file for 23 s, and a `Finalize` handler with a negative priority that
published the file. It published 19 of 23 lines, and `join` returned.

Found by an independent tester of the fixes.

## The cause

The wait for children ends after 20 s, and since [an earlier fix](pool-handler-ran-on-another-thread.md) such handlers
then ran regardless.

## The fix

A process in which the program has registered such a handler waits for its children without limit, as in the standard
library.

## The cost

If such a process also has a child that never ends, `join` does not return, as in the standard library.

## The test

`test_a_late_handler_waits_for_a_child_that_outlasts_the_limit` in `tests/libraries/test_multiprocessing_pool.py`.
