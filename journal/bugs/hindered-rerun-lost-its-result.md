# A rerun that lacked memory, a worker or its packages lost its result for good

## How it showed

The only copy of a deterministic task's result was destroyed. The rerun was killed for memory, raised `MemoryError` or
`OutOfDiskError`, could not install its packages, or found no node that could start a worker. The error was final, although the
cause passed a moment later.

Found by an independent tester of the core, by reading.

## The cause

A rerun that failed was forgotten, whatever the reason. Only a lack of room for its result, and a timeout, were exempt.

## The fix

A rerun that lacks something which the first run had spends no retry, and is tried again for as long as its result is wanted. The
pause doubles from 1 s to 8 s, and the waiters have an error that is not final. A worker reports such an exception as `Hindered`,
also if it comes from a subtask. Any other exception still ends the hope, since it shows that the task is not deterministic.

## The cost

A rerun that can never succeed, because a package has been withdrawn or no node has enough memory any more, runs every 8 s until its
ref is dropped, and its error is never final. A rerun that finds no room is now also tried less often. The protocol has a new result.

## The test

`tests/faults/test_hindered_reruns.py`.
