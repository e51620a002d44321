# The lineage refused a job of 1.6 million tasks

## How it showed

A driver that kept the small results of tasks with arguments of 900 bytes got a `BackpressureError` after 1.6 million, on a machine of 125 GiB.

Found by an independent stress test.

## The cause

The limit was a constant 2 GiB, and [an earlier fix](oldest-lineage-is-forgotten.md) had chosen to refuse tasks rather than forget any.

## The fix

The limit is an eighth of the process's memory, and beyond it [the oldest tasks are cut](../lineage-budgets.md). The refusal, with its message
from the driver to its workers, is deleted.

## The cost

A process with under 16 GiB keeps less lineage than it did. Submissions wait while the lineage is over twice its budget and over 64 MiB, and a cut is under way.

## The test

`test_a_process_with_more_finished_tasks_than_its_memory_allows_cuts_the_oldest_and_is_not_refused`.
