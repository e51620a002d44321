# A rerun that ran out of time because of the fault lost its result for good

## How it showed

A deterministic task read a saved object with `get(timeout=3)`, or through a subtask with a `timeout`. One node died with the only copies
of both objects. The two reruns started together, the wait ran out, and the result was lost for good.

Found by an independent tester of the core.

## The cause

Only [a lack of memory, disk space or packages](hindered-rerun-lost-its-result.md) counted as a hindrance, and only if it was not
wrapped. Any other exception of a rerun was taken to show that the task is not deterministic.

## The fix

Treadle's errors for a time limit, for overload, and for a subtask's or a call's lost process are hindrances too. So is the death of an
actor that the rerun's own process had created. Any other actor stays dead, so its death still ends the hope. An exception's causes and
groups are followed, as they are for a loss that is not final.

## The cost

A rerun whose subtask always times out, because it waits for something that happened only once, runs every 8 s until its ref is
dropped, and its error is never final. At first the fix also let [subtasks pile up](timed-out-reruns-took-every-cpu.md).

## The test

`test_a_rerun_that_meets_a_fault_or_a_time_limit_is_tried_again`.
