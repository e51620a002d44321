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

A task still takes about 500 bytes, with up to 1 KiB of arguments. No task is forgotten to save memory any more, and a list of refs that tasks share counts once.
Once a process keeps 2 GiB of
them, its own and inherited ones together, it refuses the tasks that could add to them, with a `BackpressureError`. A driver that is
full has the workers that leave it tasks do the same. Actors' calls and tasks with `max_retries=0` are still admitted.

Storing whole tasks was worked through on paper, and has not been built. A task's input list and the records of its freed inputs
are what count the readers of older tasks. They would have to be stored in pages, with counts between pages, and read back by an
owner that today reads nothing for itself. Each page is also one more object that a double failure can destroy.

## The cost

Such a function takes up the store. An endless chain of stored results takes up to 2 GiB of its owner's memory, where it used to
take 256 MiB, and is then refused, after a few million steps. The protocol has the new message `LineageIsFull`.

## The test

`test_old_and_new_results_are_computed_again_when_their_closures_exceed_what_memory_may_keep`,
`test_a_result_is_computed_again_although_many_tasks_have_been_kept_since`, and the unit test
`a_full_lineage_refuses_only_the_tasks_that_could_add_to_it_and_forgets_none`.

The refusal, and its unit test, have since been replaced by [budgets](../lineage-budgets.md).
