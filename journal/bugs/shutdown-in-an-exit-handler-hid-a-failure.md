# A program that failed was listed as succeeded if an exit handler called shutdown

## How it showed

A script with `atexit.register(treadle.shutdown)` died of an exception, or called `sys.exit(3)`. The history said `succeeded`.

Found by an independent tester of operations.

## The cause

The script's handler ran before Treadle's own, so its `shutdown` was taken for one in the middle of a healthy program.

## The fix

A `shutdown` in the main thread after that thread has ended is part of the exit, whoever calls it. It reports the uncaught
exception, and leaves the exit status to follow.

## The cost

None.

## The test

Three more endings in `test_a_job_is_listed_with_the_way_in_which_its_driver_ended`.
