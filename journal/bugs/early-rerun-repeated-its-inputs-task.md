# An idempotent task's early rerun repeated a task that was not idempotent

## How it showed

A finished task with default options ran again 2.5 s into a partition, although one of up to 10 s must repeat no such task.

Found by the simulator (seed 203000000393, whose events have since changed).

## The cause

An idempotent task had read one of its pieces, which was then dropped. That reader's result is computed again as soon as its holders are suspect, and a rerun's freed inputs are made again at once.
The oracle allows any freed result to be made again, and saw this only because the freed piece still lay in a store. So it is far commoner than the seeds suggest.

## The fix

The rule: a result is computed again on suspicion only if that can repeat no task that is not idempotent (`owner/tasks/early_reruns.rs`). Each idempotent task notes, as it finishes, whether such a task is behind it.
If one is, all its inputs must still be kept. A walk of the lineage at the fault would be exact, but costs a shuffle's whole size for each lost reducer.

## The cost

Such a result waits 15 s, and not 2, as any other does. In a job with both kinds of task, an idempotent one looks up each input's task once. Jobs of one kind pay one look at the task's template.

## The test

`a_short_partition_repeats_an_idempotent_task_only_if_that_repeats_no_other_kind`, among the staged faults.
