# A relative path meant another file in a task

## How it showed

Three programs read or wrote another file than their driver would have, with no error.

1. A driver changed to one month's folder after another, and its tasks opened `config` in the folder that it had been in at `init`.
2. A task called `chdir`. The next task in that worker, of any function, started there.
3. A node's machine lacked the driver's folder. Tasks read `config` in the folder where the node had been started, and overwrote it, for every later job too.

Found by a tester of the rule that one relative path means one file. The first and the third had been kept on purpose, since Ray does the same.

## The cause

A worker entered a folder once, as it was set up, and fell back on its node's.

## The fix

**A task or an actor starts in the folder that its caller was in at `.remote()`.** The folder travels in the template, and is empty if it is the job's first.
A submitter asks the kernel for its folder at each call, and a worker before each function. Python is called only if the answer has changed. A `Pool` and an
`Executor` now use the same code. A named `working_dir` is still where workers start, and an actor keeps its own folder between calls.

A machine that lacks the folder gives the job an empty one.

| Option | Why not |
|---|---|
| Wrap `os.chdir` | It misses `from os import chdir`, and native libraries. |
| An audit hook | It would run Python for every `id()` and `open()` of the program. |
| Make the folder part of the task's environment | Each folder would need workers of its own, and a task's `chdir` would still reach the next. |
| An empty folder that is deleted with the job, as a submitted job has | Files that survive today would be deleted, and a driver that was not submitted cannot be failed for that. |
| A folder that cannot be written | Many libraries write a log in the current folder, and root can write anyway. It is only the fallback, for a node that cannot write in its own folder. |

So the empty folder is made in the node's, and is removed at the job's end only if it is still empty. Otherwise the driver is told where it is.
A node that crashes leaves it behind.

## The cost

One `getcwd` in the submitter and one in the worker for each task, and none for an actor's call. On a very busy machine, where that call takes 0.6 µs, `.remote()` took
1.9 to 2.6 µs of CPU against 1.3 in 0.1.0, in three alternating runs. A whole empty task took 11 to 16 µs against 11 to 14.
Tasks that found an image's data files by paths relative to the node's folder now get `FileNotFoundError`, and need absolute paths.

## The test

`tests/api/test_task_folders.py`.
