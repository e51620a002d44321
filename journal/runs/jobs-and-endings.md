# Submitted jobs, folders and the endings of actors, tried by a tester

A tester who had written none of this code tried the rules on real processes, from commit b302ad32, on a very busy machine.

## What broke

| What | Outcome |
|---|---|
| [Unnamed siblings ran their hooks together](../bugs/unnamed-siblings-ran-their-hooks-together.md) | Fixed |
| [A relative path meant another file in a task](../bugs/relative-path-meant-another-file-in-a-task.md), in three ways | Fixed |
| [The retry loop never ended on a pool's result](../bugs/retry-loop-never-ended-on-a-pools-result.md) | Fixed |
| [A stop at a job's end hid its lost files](../bugs/stop-at-a-jobs-end-hid-its-lost-files.md) | Fixed |
| [Files on a crashed node do not fail their job](../bugs/files-on-a-crashed-node-do-not-fail-their-job.md) | A known issue |
| [A job stays lost when its container ends](../bugs/job-stays-lost-when-its-container-ends.md) | It had been called a limit, and is a known issue again |

## What held

- **No good job was failed.** Ten submitted jobs succeeded. Their hooks told a child to exit in two ways, cancelled a task in two ways, killed a child that had a hook,
  left an endless generator, or closed a queue or a pool. One had a thread that polled throughout, and one used the pools and the executor. The one with the generator took 40 s to end.
- **The documented loop** ran on sixteen kinds of outcome while an object's only holder was paused for 27 s. It ended on all but the pool's, and none was a final `ObjectLostError`.
- **Folders**, after the fix: a driver and its nested tasks on two nodes read the same file at the top of a `--working-dir`, in a subfolder and outside it.

`stop`'s wait for the disks was only read, and run beside a paused node, which it waited out. It was not tried with a restart.

## The tests and promises that had been changed

| Change | Verdict |
|---|---|
| Seven tests of which leftover processes are killed | Contradicted by the rule. The replacement demands that six kinds of leftover finish their files. |
| One copy of a `working_dir` for two jobs | Contradicted by the rule. |
| The stop's files are asserted at once | Stricter. |
| Two tests of names that lapse, and a last task that has a named sibling's licence | Contradicted by the rule, and replaced by their opposites. |
| An error that is still held is not printed | Contradicted by the rule, at a job's end. |
| A made-up failure of an unreachable actor | Replaced by a real fault. |
| A final `OwnerDiedError` as an outcome | Contradicted by the rule. The cause is still checked. |
| A stop that every disk has lost, as a limit | Right. |
| A job that stays lost, as a limit | Weaker, and undone. |

The tester changed one test. It demanded that plain tasks stay in the job's first folder after the driver had left it, and now demands that they follow.
