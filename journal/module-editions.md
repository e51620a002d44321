# A task carries digests of its driver's modules, and a reload begins a new edition

## The problem

A module was edited and reloaded, and one batch of eight tasks gave both 19 and 7. A worker kept the module that it had imported, and a
new worker read the file as it was by then. An edit with no reload mixed them the other way, and a `working_dir` stayed old for good.
b26e5de2 has that design.

## The options

| Option | Verdict |
|---|---|
| Raise when a worker's file differs from the driver's. | A notebook saves files all day, and a running batch would fail at each save. Not built. |
| Send every module by value. | Each pickle would hold whole modules, and a module's state would split between functions. Not built. |
| Put the digests in the environment. | Each import in the driver would end all warm workers. Not built. |
| Reload in each worker. | An older task or a rerun would need the reload undone. Chosen only for actors, which have no other process. |
| **Digests beside the environment, and a number in it that only a change of code raises.** | Chosen. |

## The choice

The driver records the code object of each import in `SourceFileLoader.get_code`. A template carries 12 bytes for each module. A worker whose own
file has that digest asks nobody, so a job with no edits depends on its driver no more than before. Any other worker fetches the code from the driver's memory.

- **Code, not text.** A file that is rewritten within a second at the same size is reloaded from its old `.pyc`. Sending the text would give tasks what the driver lacks.
- **History, not only the last version.** After `reload(rates)`, a helper that said `from rates import vat` still has the old function. A worker
  runs the older versions that a module which names them saw, and shows them again while it imports that module.
- **Where a load ends, not where it begins.** A helper begins before the module that it is the first to import. Going by beginnings gave it the reloaded
  function, and left a package that was dropped and imported again one edit behind. So each load names the one that asked for it. A module's later versions
  wait for the modules that are importing it, since in a circle they use those.
- **`%autoreload`.** IPython 9 patches functions and constants without importing anything, so the record alone would have kept tasks on the old code for good.
  Its patcher is wrapped. Polling the files was the alternative, at a `stat` for each module and a timer on the path of every task.
- **Modules from before Treadle's import** have left no code object. The file counts if it is older than the process, or if the module's functions and literal constants agree with it.

## What is left to the file system

A module that the driver never imports is not the driver's. Reading it ahead at each submission would be wrong for a module that an earlier task generates, since
its reader is submitted before it is written. A task carries no time of submission, so a worker cannot tell a save in a batch from one between batches.

| When the file changes | Verdict |
|---|---|
| A worker keeps its copy (b26e5de2). | After a save between batches, old and new workers differ in silence. |
| It drops its copy (f9cae973). | A save in a batch gave 19 and 7 from one worker. |
| The job keeps the first version that any task read. | A generated module would go stale. Not built. |
| Importing it again raises. | Would fail `import rates; reload(rates)` in a task, which is right. Not built. |
| **Using its members raises, until a task reloads it.** | Chosen for a worker that has it. With only that (6351fa91), a new worker gave 7 in a batch of 19s. |

A new worker needs to know what others have read:

| The record | Verdict |
|---|---|
| None: refuse a file that is newer than the job. | Fails a module that a task generates, and a node that is set up in mid-job. It also trusts two clocks. Not built. |
| The driver lists its project at the start. | Every job would pay, and a home folder has no bound. Not built. |
| An actor for the job. | A process for each such job, and imports would stall when its machine is silent. Not built. |
| An empty file for each version, beside the module (9158dbc9). | `rsync --delete` or a swapped folder took the record away. A read-only project had none, and each job left files in `__pycache__`. |
| **The same in the job's folder on each node, which nodes compare.** | Chosen. |

With no comparison (3071ba35), `rsync` to machines with their own copies gave 19 on one and 7 on the next. It keeps `st_mtime`, so that cannot date a file.

| For a file whose `st_ctime` is later than the job's start | Verdict |
|---|---|
| Refuse it. | Fails a generated module, and a machine that is set up in mid-job. Not built. |
| Ask only the driver's machine. | That machine may itself be the one that had not imported it. Not built. |
| Report every first import to one node. | Every job with such a module would pay, and stall when that node is silent. Not built. |
| **Enter it in every node's record, until one has had the same code from the start.** | Chosen. |

With only that (d6eb599c), the record went with its machine, and after its loss the others ran the new version. Refusing a newer file once any machine is lost would fail a
generated module for a fault. So a node's first import of a module is told to the next node, on another machine if there is one, and the record is lost only with both.
Waiting for each answer made a first import of 100 modules take 1.8 s for 0.05, on a debug build, so the import goes on meanwhile.
On one machine that task left a spare worker, which tests/scale/test_counts.py noticed, so 71394698 wrote the note straight into the other node's folder. That folder stayed
for good if its node never had a worker of the job, and two tests failed for it. So a cluster of one machine now tells nobody, and refuses a newer file once it has lost a node, unless another vouches for it.

A file's own times miss [a folder that is renamed into place](bugs/tasks-mixed-releases-of-a-module.md), so each step of its path counts.

| For a folder | Verdict |
|---|---|
| Doubt it if its `st_ctime` is later than the job's start. | Any new file in `/tmp` or a home folder would have every import ask every node. Not built. |
| Doubt it if its `st_ctime` is later than its `st_mtime`. | One new entry, such as a `__pycache__`, hides the rename. Not built. |
| **Doubt it if it and its parent have both changed, unless the driver or this worker has seen that very folder in place.** | Chosen. |

| For a task's forked child, which has no link | Verdict |
|---|---|
| Refuse whatever is in doubt. | Fails a data loader's lazy import in a busy folder. Not built. |
| Check when the task ends. | The child has had its effects by then, and may outlive the task. Not built. |
| A thread and a socket for each fork. | Both count as work that a task has left. Not built. |
| **The child leaves a request in the job's folder, and signals its worker.** | Chosen. A bare `read` of libc in the task then fails with `EINTR`. With `SA_RESTART`, a task that waits for its child would never answer. |

A spawned child reads the files as they are, and gave 7 where its task had 19. So does one of plain Python, and it is left so.

## A task that rewrites a module

Dropping a module and importing it again now reads the file, as a reload does. But `sys.modules.pop(name, None)` leaves no trace in a worker that lacked the module.
A file's time cannot say who wrote it: its clock ticks every few milliseconds, and a user may save during a long task. An audit hook would slow every task, and miss subprocesses.
So when the file differs from the driver's, the import looks at the task's own functions, and raises if they name `sys.modules`.

## Threads

An old function shares its module's dict with the new one, so no thread can have an older version to itself. Importing all such modules before the first task would
run them before a task had set its variables. So a module that is new to the worker makes other threads wait.

- **Raising for any import that names a shared module** (3071ba35) failed a plain `import rates` in a worker with one idle thread.
- **Reading the statements for what they use** has to assume that each named function is called. Not built.
- **Showing the older members to the importing thread alone** was chosen. A profile function raises if that thread enters the module's code, which has the present globals.

In 3071ba35 two threads also waited 10 seconds for each other, one for a held module and one for an import lock. The first now sees that the holder cannot move, and goes on.

What the driver assigns to a module's variables does not travel. With `config.RATE = 2` after the import, a child of plain `multiprocessing` with `spawn` has the file's value too.

## Actors

In f9cae973 an actor took each change at once. A running call saw it, and a counter that both sides increment gave 1, 2, 3, 2, 3, 4.

- **Keeping the code of its creation, and raising for later calls,** would put an actor's state out of reach after any reload.
- **Waiting without a limit** hangs an actor whose earlier call waits for a later one. So the wait is 10 seconds, and the call then raises.
- **Waiting for classes too** was the design of 6351fa91, for assignments to the classes that the actor's code names. Extending it to every change would stop a driver that counts its
  instances, or registers a subclass, from calling a busy actor. So a changed member is a descriptor while older calls run, which gives each call its own version.
- **Waiting at every reload** would make an actor with an endless call unreachable after a reload that it never uses. So a module that it lacks is judged when it is imported.
- **Raising when both sides assign** would fail the counter, which is an ordinary program. The actor's assignment stays.
- **Letting a change inside stay too** would ignore the driver's new model once the actor had filled a cache in the old.
- **Raising for that too** (3071ba35) left an actor with no way to the new model, after one `cached_property`. So an assignment replaces the value, as in one process.
- **Merging two changes inside** would suit a cache, but give two words of a vocabulary the same number. So that attribute raises, and other calls go on.

f9cae973 also skipped a reload of the same code, to keep the workers. That left them with the data that the module had read before.

## The cost

With 1,000 modules of 50 functions, on a machine loaded to three times its cores, the best of seven rounds in one run of each:

| | b26e5de2 | Now |
|---|---|---|
| Importing them | 1.06 s | 1.10 s |
| The submitting thread's time for a task | 2.8 µs | 3.0 µs |
| A task's round trip | 524 µs | 535 µs |

Giving each call its own versions left a worker's CPU time for a plain task at 7.7 to 9.6 µs, against 7.6 to 10.5 at 6351fa91. For an async actor's call it is 35 to 53 µs,
against 35 to 48. Those are six alternating runs on an overloaded machine, each the best of seven rounds of 5,000 calls.

A reload costs new workers. A named run adopts nothing that is submitted after one.

## Measuring it again

```sh
pytest tests/api/test_edited_modules.py tests/api/test_namesakes.py
```
