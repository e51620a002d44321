# Log: the last cures of lost data and wrong answers

**But for its last section, this is about commit 7be861fa, which [was not released](../unreleased-work.md).**

A tester who wrote none of them checked the ten commits from 9cab4ed9 to 25dd0d8d, and then built six cures that had only been argued. The machine's 32 cores had a load of 17 to 270.

## What was tried

| Trial | Result |
|---|---|
| 31 ordinary scripts, killed and resumed, beside 9677b56d: pandas, Arrow, Polars, NumPy, Dask, lazy imports, output and temporary files | **Five lost every stage after their first output,** which is [fixed](../bugs/writer-barred-later-stages-from-adoption.md). One that lists the folder of its own log runs again, as the rule says. A task that calls `gettempdir` runs again on both. |
| From `init` to a named run's first result, on four busy cores | The scan of `site-packages` took 0.6 s. The whole is now 0.17 to 0.25 s, against 0.08 to 0.10 s with no scan, and 0.02 s with no name. |
| A GPU that a grandchild, an actor, a group, a called actor or two fractions wait for | No deadlock. Each went on after 25.4 s. |
| Ten GPU tasks that each log to an actor | **2.6 s, against 0.4 s.** Now 0.3 s. |
| The pool's views and warning, and sentinels | Only read. Ray Data's fix, the drain's and `ResumeError`'s were not examined. |

## The changed tests and promises

| Change | Verdict |
|---|---|
| A restartable actor with only silent users counts as given up on. | **Weaker:** a new exception, by which another process's pause destroyed a healthy actor's state. [Taken out](../bugs/silent-user-keeps-an-actors-gpu.md). |
| The script of a shared GPU was removed. | **Weaker,** since it still fails. It is back. |
| The scripts of an old listing, a sentinel and a pool's view were removed. | Rightly replaced by tests. |
| The test of `copies=1` on full disks also expects a warning. | As strict. |

## The cures

Each entry says what is left: [files on a crashed node](../bugs/files-on-a-crashed-node-do-not-fail-their-job.md), [one copy after full disks](../bugs/full-disks-cut-the-lineage-of-a-single-copy.md),
[a worker's large argument](../bugs/large-argument-was-lost-with-its-result.md), [a stand-in's freed put](../bugs/stand-in-passed-on-a-freed-put.md), [an early repeat on full disks](../bugs/full-disks-repeated-a-task-early.md)
and [a loser's grandchildren](../bugs/losers-grandchildren-ran-on.md).

Three older tests relied on what was cured. Two on full disks now pass an argument that cannot move to the driver, and assert the same. The staged
`the_driver_does_not_run_a_task_that_its_silent_creator_may_have_dropped_with_its_arguments` demanded that a cut-off worker free its `put`, and now demands that once the cut has healed.

Of 6,500 fresh seeds, over four successive builds, 49238342 and 49439212 failed, with a task that was started again too early. Both fail without these cures too.

## The reproducers, run again at 5b1800d0

The review of b26e5de2 had four scripts for losses and wrong answers that its README did not list. Each ran once, unchanged, with only loopback, on 7 cores of a busy machine.
All five cases passed, so none had to be judged as a refusal or as the nature of separate processes. Their controls were not run.

| Script | Result |
|---|---|
| An ended write overwrites a later one on MinIO, and its case for uploads that are left behind | The folder had only what the last job wrote. |
| Spilling to a tmpfs gets the node killed | The node kept what it had saved. |
| Ray Data's `groupby` splits groups of integer and float keys | Each key had one group. |
| A reloaded module mixes old and new code | All eight tasks had the driver's value. |

`make demo` moved 1,690,000 objects, and every byte was right. That was in an existing checkout, with the first half of [a later fix](../bugs/halted-worker-kept-actors-for-reruns.md), and not in a fresh clone.
