# A future hung in a thread that outlived the main one

## How it showed

On Python 3.12.1, `ref.future()` gave neither a result nor an error once the main thread had ended.

Found by an independent tester of other environments.

## The cause

Python 3.12.0 to 3.12.2 refuse new threads from then on. The pool of callback threads took that for a passing shortage.

## The fix

Treadle's own threads are started through the C API when those releases refuse. Keeping one callback thread for good
would not help a thread that makes the program's first future, or whose callback waits for another. Starting threads as
the main one ends is too late, because the refusal begins before `threading`'s exit functions run.

## The cost

`_threads.py` uses three private names of `threading`, but only on those releases, which can no longer change.

## The test

`test_futures_and_pools_work_in_a_thread_that_outlives_the_main_one`, which failed only on those releases.
