# A rerun that found no room lost its result for good

## How it showed

A result lost its only copy while the disks were full. When there was room again, the error was final.

Found by an independent tester of the core.

## The cause

Each attempt of the rerun found no room and spent a retry, and the task was then forgotten.

## The fix

Such an attempt spends no retry, and the rerun is tried again until there is room. Its waiters have an error that is not final.

## The cost

The task runs again and again for as long as the disks are full.

## The test

`test_a_rerun_that_finds_no_room_waits_for_some`.
