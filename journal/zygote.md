# Fork workers from a process that has one thread

> [preloading.md](preloading.md) later gave a node several such processes, with libraries already imported.

## The problem

A worker belongs to one job, every actor gets a new worker, and a task that blocks in `get` makes its node start
another. So the time to start a worker is on many paths. Ray starts a new interpreter for each, and started 32 actors a
second on our 32-core machine. A node is a native process with no interpreter, so it cannot fork a Python worker from
itself.

## The options

This entry was written afterwards. Only the last option was built (b2ad6d6), so it has no measured rival but Ray.

| Option | Why not |
|---|---|
| Start a new interpreter for each worker | Each pays for the interpreter's start and its imports, and shares none of their memory. |
| Keep a pool of idle workers | An idle node would not be small, and a burst would still outrun the pool. |
| Fork from a running worker or driver | It has threads. A fork copies no other thread, so any lock that one held stays held. |
| **Fork from a *zygote*, a Python process that never starts a thread** | Chosen. Python's own `forkserver` works in the same way. |

## The choice

A node starts its zygote when it first needs a worker, and ends it after a minute with no workers. The zygote imports
Treadle and a few light modules. It then calls `gc.freeze()`, because the collector writes to every object that it
visits, which would give each worker its own copy of those pages. The zygote also reaps its workers, reports why each
ended, and kills them all if the node dies.

A worker is forked in a few milliseconds. Treadle starts 835 actors a second, which is 26 times Ray's rate on the same
machine. That is a median of three runs, against one run of Ray. In another run, 2,000 actors on 4 nodes were all
answering after 2.9 s, and took 4.4 GiB in all.

A worker is forked before it knows its job, so a variable that is read only at the start of a process cannot be set for
it. A zygote for each environment would honour such variables. We instead refuse five of them by name, unless the node
was started with the same value, and we pass them to a node that `init` starts (2b0540b).

## Wrong guesses

- At first those variables were silently set too late. With `PYTHONHASHSEED` in `env_vars`, a shuffle by `hash(word)`
  counted 1,755 words where there were 1,000.
- Importing `Executor`, `why` and the like with the package made a cold start a fifth slower, because every zygote
  imports the package. They now load on first use (b81b8fe).

## Measuring it again

```sh
python bench/micro.py actor_starts cold_starts
python bench/footprint.py actors
```
