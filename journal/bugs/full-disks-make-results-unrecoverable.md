# Results cannot be computed again after every disk was full

## How it showed

In a run of the black-box check all five disks were full for 14 s. Afterwards a disk died, and three deterministic results
that had their only copies on it were lost for good. Each task had a large argument. In a directed case the disks were full
for a moment, and had room again before the result's node was killed.

Found by the independent tester who ran the black-box check.

## The cause

When a copy finds no room on any disk, the objects that are kept only for reruns are freed, and their tasks are forgotten.
That is deliberate, and is what is left of [an earlier bug](one-full-disk-makes-results-unrecoverable.md). But the promises
allow an exhausted disk only a typed error, and not a later loss of what could have been computed again.

## The fix

A process that forgets a task for lack of room tells the holders. From then on each of the job's objects with one copy is given
a *spare* copy as soon as some node has room, so the loss of one node costs nothing. The rule covers the whole job, because a
forgotten task may be behind any later result. A spare copy asks for no room, and a node that needs room deletes its spare copies
once their other holders have agreed to do without them (`node/replicator/spares.rs`).

For the first 10 s of a shortage, the new object now waits and no task is forgotten. The driver meanwhile moves what arguments it can into its
own memory, for results with two copies as well. When a task is forgotten after all, every wanted result that rests on it is marked for a spare copy.

**The rest is open.** After a lasting shortage, a result whose arguments the driver could not take is still lost for good if all of its copies are destroyed, or its only one before there is room.
The alternative is to keep the lineage and refuse the new object. That was built (469bdfc5), and it made the script pass. It was
undone, because lineage must never be the cause of an `OutOfDiskError`: a loop that keeps small results of large arguments then
failed for good, and took other jobs with it, although all that its program still held would fit. The tests called
`test_what_is_kept_only_for_reruns_gives_way_*` demand that such a loop works. No design can both free an argument and keep it, so
the two requirements cannot both hold.

## The cost

On a node where lineage is kept, the first object that finds no room waits 10 s longer for room or for `OutOfDiskError`.
Such a job's objects with `copies=1` are copied in the background for as long as it runs. The spare copies fill disks sooner, so
other lineage can be forgotten sooner, and a commit can wait a second or two while they are given up. The protocol has the new
messages `WantSpares`, `OfferSpares` and `SparesAnswered`, and two more fields in `RepairOrigin`.

## The test

`test_a_result_with_one_copy_outlasts_its_node_after_every_disk_has_been_full` and `test_spare_copies_give_way_to_new_results`.
The simulator's oracle excuses only a task that holds something, and whose keeper was asked for room after it had run.
`a_moment_of_full_disks_ends_recomputation` is among the fixed issues. The rest is a test in `tests/faults/test_limits_of_reruns.py` that is expected to fail.
