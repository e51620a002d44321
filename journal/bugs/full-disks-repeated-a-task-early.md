# Full disks had a task run again early

## How it showed

While every disk was full for a few seconds, a task with a large result ran four times, effects included, and failed. On two nodes that took 0.4 s.

Found by reading, and shown by a tester.

## The cause

A result that found no room was thrown away, and its task retried at once. A pause before the retry would not have saved the result.

## The fix

The node holds the result of a task that may be retried, and asks the full nodes again every 2 s for 15 s, as it does for stalled disks. The task then fails, and spends no retry.
So does one whose result a node has no memory to keep track of.

| Design | Commit | What was wrong with it |
|---|---|---|
| Every result waits, and the task is then retried | 1174cbc6 | Retries queue behind new tasks, so a stage of 40 that could never fit had its error after 65 s. |
| A node that has waited in vain lets no result wait until 15 s have passed without a refusal, and retries do not wait | b26e5de2 | A task still ran four times with no fault but a full disk. |
| **The same wait, and no retry** | | Chosen. A retry makes the same bytes, and the wait has already tried every node. |

A rerun that finds no room is still [tried again](rerun-without-room-was-a-final-loss.md). To fail it would lose a saved result, and to hold it without limit would stop the tasks that could free the room.

## The cost

A job with `max_retries=-1` no longer outlasts a long shortage by running its tasks again and again. A `put`, a call and a task with no retries fail at once. Nothing changes while there is room.

## The test

`test_a_task_is_not_repeated_because_the_disks_are_full_for_a_few_seconds` and `test_a_task_is_not_repeated_because_the_disks_stay_full`. The simulator's oracle no longer accepts a full disk as a reason for a retry.
