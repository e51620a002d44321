# Lineage has budgets, and a result gets a further copy before its task is cut

## The problem

At d757a03a a finished task was kept for as long as any later result was. That had three faults, which a stress test and a review found.

- [A training loop kept every batch](bugs/dropped-arguments-were-kept-without-limit.md): 5.5 GiB of disk for a state of 128 KiB.
- [At a constant 2 GiB of tasks, new ones were refused](bugs/lineage-refused-a-large-job.md), after 1.6 million on a machine of 125 GiB.
- [An argument of 1 MB was lost with its result](bugs/large-argument-was-lost-with-its-result.md), where one of 50 KB was not.

Forgetting the oldest tasks had been [tried and undone](bugs/oldest-lineage-is-forgotten.md), because their results were then silently less safe.

## The options

Only the last row of each group was built. The others were weighed on paper.

| Question | Option | Verdict |
|---|---|---|
| What counts in the stores? | Everything that a finished task holds | A data set that the program still holds would cost its readers their lineage, and nothing would be freed. |
| | A count of the lineage's refs in each record, checked at each release | It is exact, but is on the path of every dropped ref. |
| | **What only finished tasks hold, found by looking at 8,192 records a tick** | It is a tick late, or 30 s late with a million held records. |
| Which results get a copy? | All of the job's, as after a full disk | Half as much storage again for the rest of the job. |
| | Those of the cut tasks and of all their descendants | One old task that three million read would cut them all. |
| | **Those of the cut tasks. A reader keeps such a result, or is cut too if it has been freed** | A chain becomes a checkpoint of its latest value. |
| Who makes the copy? | The holder with the lowest id | A holder that the owner has not heard of would never be asked, and the others would leave it to that one. |
| | **The one holder that the owner asks** | |
| Who cuts a living worker's tasks in the driver? | The driver | It cannot know which later tasks will read their results. |
| | **The worker, when the driver asks** | |
| Where do large arguments stay? | Only in the owner | A laptop that drives a large cluster would lose nearly all of its lineage. |
| | **In the owner too, while they fit** | Beyond that they were as safe as before, and now get [a further copy](further-copies.md). |

## The choice

The sizes are in [the promises](../docs/promises.md#budgets-for-lineage), and the three phases of a cut are in `owner/tasks/lineage_budget.rs`.
Half of the stores' size means that the two replicas of what is kept would just fill the stores. The other shares are judgements, and were not tuned.

The budget of the stores does not shrink when nodes die, since that is when the lineage is needed. Each process has its own, so a job
with many submitting workers can keep more. [The disk's reserve](bugs/spilling-took-the-whole-disk.md) and the older rule for full disks remain for that.

The simulator's oracle excuses a final loss only for a task that was reported cut, or for one whose checkpoint a fault destroyed. It also checks, at each cut,
that a budget could have been exceeded, and that each result which the program holds has its further copy, unless a fault was recent. Two seeds in five have
so little memory that tasks are cut.

These are three alternating runs on three one-CPU nodes with stores of 256 MiB, on a machine with a load of about 60. They show no cost beyond the noise.

| | d757a03a | With budgets |
|---|---|---|
| A chain of 150 steps with batches of 8 MiB: the peak in stores and on disks | 2,261 to 2,276 MiB | 818 to 917 MiB |
| The same: seconds | 5.2 to 6.3 | 5.1 to 6.2 |
| 1,000 calls with an argument of 1 MiB, one after another: seconds | 7.2 to 7.9 | 6.7 to 7.1 |
| 5,000 stored results: seconds | 0.18 to 0.24 | 0.18 |

The job that was refused now keeps its 2.5 million results, in 40 s. On that machine it stays within its budget.

## Wrong guesses

We expected the planner's spare replicas to work for a third copy as they did for a second. On a cluster of one machine, half of the results got none.
The holder with the lower id took the stripe to be confined to one machine, found no other, and never got as far as the spare. The oracle's new check found that in
seed 462, and a count of stored parts found it on real processes.

## Measuring it again

```sh
pytest tests/faults/test_lineage_budgets.py
```
