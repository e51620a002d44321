# Full disks had a task run again early

## How it showed

While every disk was full for a few seconds, a task with a large result ran four times, effects included, and failed. On two nodes that took 0.4 s.

Found by reading, and shown by a tester.

## The cause

A result that found no room was thrown away, and its task retried at once. A pause before the retry would not have saved the result.

## The fix

The node holds the result of a task that may be retried and is not idempotent, and asks the full nodes again every 2 s for 15 s, as it does for stalled disks. The task's retries do not wait.

The first version (1174cbc6) let every result wait. Retries queue behind new tasks, so a stage of 40 that could never fit had its `OutOfDiskError` after 65 s. Now a node that has waited in vain
lets no result wait until 15 s have passed without a refusal. That version also allowed only one retry, which would have failed programs with `max_retries=-1`.

## The cost

Such a task's `OutOfDiskError` comes 15 s later. A `put`, a call, and a task that is idempotent or has no retries still fail at once. Nothing changes while there is room.

## The test

`test_a_task_is_not_repeated_because_the_disks_are_full_for_a_few_seconds`.
