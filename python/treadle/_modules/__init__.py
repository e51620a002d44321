"""Has every task run the code that its driver had in the program's own modules when the task was submitted.

Modules travel by name, and a file may have been edited since the driver read it. So each task carries a *manifest* with
a digest of each module's code. A worker whose file has other code takes the driver's. When the driver replaces code it
begins a new *edition*, which has workers of its own. journal/module-editions.md has the options.

| Module | What it is for |
|---|---|
| `loads` | Records the code that this process runs for each import and reload. |
| `earlier_imports` | Finds the code of the modules that were imported before Treadle was. |
| `manifests` | What a task carries, and what the driver keeps for workers to fetch. |
| `pinning` | Gives a worker's imports the driver's code, and has an actor follow the driver's reloads. |
| `unpinned` | Refuses a module that only tasks import, once its file has been edited. |
| `sightings` | Records which version of such a module the job's workers have imported. |
| `paths` | Tells whether a file, and the way to it, are as they were when the job began. |
| `other_nodes` | Compares that record with those of the other nodes. |
| `children` | Has a worker do that for the processes that its tasks have forked. |
| `intentions` | Tells whether a task may be asking for a module's file. |
| `other_threads` | Keeps other threads from seeing what a replay shows. |
| `replay` | Runs a reloaded module's versions, so that each other module has the one that it has in the driver. |
"""
