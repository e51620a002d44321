# A named run could not begin once the main thread had ended

## How it showed

`init(resume=...)` in a thread raised "can't register atexit after shutdown".

Found by a black-box test of resumed runs.

## The cause

Installed code was scanned by a `ThreadPoolExecutor`, which can be neither imported nor given work by then.

## The fix

A plain thread scans it.

## The cost

None.

## The test

`tests/fixed_issues/named_run_cannot_begin_once_the_main_thread_has_ended.py`.
