# A large lineage made tasks fail on full disks

## How it showed

A driver had kept 64 MiB of long arguments, and the disks were then filled. A task with a large closure and a small result
failed with `OutOfDiskError`, although it needs no room in a job that has less lineage.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Such a function, or an argument of up to 100 KiB, is put to keep the lineage small. The put failed, and its task with it.

## The fix

If the store refuses such a put, the value stays in its owner's memory, as it would have with a smaller lineage
(`objects/state/puts.rs`). The limit of 512 MiB on a process's values still holds.

## The cost

Such a task starts only once the put has been refused, which takes a few seconds.

## The test

`test_full_disks_fail_no_task_whose_function_or_argument_is_put_only_because_the_lineage_is_large`.
