# An actor's idle pool failed its job by chance

## How it showed

Actors kept an idle `multiprocessing.Pool` until their submitted job ended. About one such job in twenty failed with 75, with no fault.

Found by a black-box test of submitted jobs.

## The cause

The zygote read a worker's mappings, to see whether it had a pool, while that worker was exiting. The kernel then ends the listing early, and the part that was read had no semaphore.

## The fix

[A later design](../debts.md) has replaced this fix.

A listing without a semaphore is believed only if the process still has its memory afterwards.

## The cost

A second read of the mappings of a process that has no pool.

## The test

The script that staged this moment is in b26e5de2. It went with the code that it tested.
