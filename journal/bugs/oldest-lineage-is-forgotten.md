# The oldest results are not computed again once the lineage has 256 MiB

## How it showed

A deterministic task was followed by 300 tasks that each had a closure of 1 MiB. When its result's only copy was
destroyed, `get` raised a final `ObjectLostError`, although the disks had room.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Long arguments go to the store, but functions and the tasks themselves stay in their owner's memory. Beyond 256 MiB of
those, `owner/tasks/lineage.rs` forgets the oldest tasks.

## The fix

Functions now count with the long arguments. Once those have 64 MiB, a new function of over 1 KiB is put, and its tasks carry
only the ref. The worker reads the code when it loads the function.

The rest is open. A task still takes about 500 bytes, with up to 1 KiB of arguments, and the oldest go at 256 MiB. The driver keeps
no more inherited tasks once it has 1 GiB of them. From then on the job's results with one copy get
[spare copies](full-disks-make-results-unrecoverable.md), so a result is lost only if two nodes fail before a repair.

Storing whole tasks was worked through on paper, and has not been built. Storing only their arguments leaves about 500 bytes
for each task, and so only moves the limit. The rest of a task cannot leave memory alone, because its input list and the
records of its freed inputs are what count the readers of older tasks. They would have to be stored in pages, with counts
between pages, and read back by an owner that today reads nothing for itself. Each page is also one more object that a double
failure can destroy.

## The cost

Such a function takes up the store.

## The test

`test_old_and_new_results_are_computed_again_when_their_closures_exceed_what_memory_may_keep` and
`test_a_result_with_one_copy_outlasts_its_node_after_its_task_has_been_crowded_out`. The rest is shown by
`tests/known_issues/loss/oldest_lineage_is_forgotten.py`, which is expected to fail.
