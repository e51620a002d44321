# Import pyarrow and pandas once on each node

## The problem

A worker is forked from a [zygote](zygote.md) in a few milliseconds, but it then spent over half a second importing what
its first task needed. A worker belongs to one job, and an actor always gets a new one, so every job and every actor
paid again. These are the costs in a new interpreter, with numeric libraries limited to one thread.

| Imported, in this order | CPU time | Threads that it leaves |
|---|---|---|
| NumPy | 115 ms | None. With no limit set, one for each core. |
| pyarrow and `pyarrow.compute` | 120 ms | One, of jemalloc, unless `JE_ARROW_MALLOC_CONF` turns it off. |
| pandas | 360 to 430 ms | None. |
| Polars | 180 to 210 ms | Three. |

Importing before the fork is not always safe. A fork copies no thread, and any lock that another thread held stays held.
So a zygote must have no second thread. Less obviously, an import depends on who asked for it: on the job's module path,
on its `env_vars`, and on the task's CPUs, from which OpenBLAS sizes its pool. An extension module cannot be imported a
second time, so a worker that was forked with the wrong one cannot recover. The choice has to be made before the fork.

## The options

Only the last option was built (a268bf9). The others were ruled out by the import times above.

| Who decides to import | Why not |
|---|---|
| The one zygote always imports them | Every job's first task on a node waits 0.6 s, and gets the node's packages where it had the driver's. While it imports, the zygote cannot kill or reap a worker. |
| The operator, with a flag | The same objections, and an analyst who does not know of the flag gains nothing. |
| The driver, if it has imported them | A script that imports pandas only to print its result would cost every node 0.6 s. So would every job of our own test suite. |
| The node, once it has seen a worker import them | It is exact, but the first job gains nothing, the second pays for the zygote, and how fast a job starts depends on earlier jobs. |
| **The submitter, if the function's pickle names them** | It misses a function that imports them in its body or gets them only in its arguments. Such a worker is as slow as before. |

## The choice

Letting the submitter decide has no false alarms: the worker was about to import one of the libraries anyway, as it
unpickled the function. The submitter puts a request in the task's description, and the node keeps a zygote for each
distinct request, four at most. The request holds the installed part of the module path and the job's `env_vars`. It
leaves out the script's folder, so that colleagues share a zygote, and so it is not made at all if a module in that
folder has the name of an installed one.

The zygote counts its threads and descriptors after each import. If there are more, it executes itself again with no
request. Each worker seeds `numpy.random` afresh; without that, all drew the same numbers.

`python bench/worker_start.py --cpus N` runs four jobs in turn, each with one new actor for every CPU. These are the
medians of three runs of each design in turn, with the range in brackets, on a busy machine.

| | One CPU, before | After | Eight CPUs, before | After |
|---|---|---|---|---|
| The first job, seconds | 0.67 (0.61 to 0.67) | 0.57 (0.43 to 0.60) | 0.79 (0.73 to 1.18) | 0.64 (0.42 to 0.70) |
| Each later job, seconds | 0.54 (0.52 to 0.55) | 0.03 (0.02 to 0.03) | 0.62 (0.59 to 0.92) | 0.10 (0.07 to 0.13) |
| CPU seconds for each job | 0.57 | 0.17 | 4.30 | 0.41 |
| Memory of the zygote and its workers, MiB | 80 | 82 | 441 | 140 |

### What is left

- The first job on a node still waits for one import. So a cluster of one-CPU nodes that runs a single job gains
  nothing.
- Polars starts its threads whatever its variables say, so each worker imports it.
- An import that takes over 5 s looks like a node that cannot start workers. Its tasks are handed back and tried again
  at no cost to their retries, and a soft node affinity gives way. With an import of 6 s, tasks and an actor finished in
  6.9 s, on one node and on three.
- Workers that wait for an import count towards the node's limit on workers that are starting, which is its CPUs and
  eight more.

## Wrong guesses

Our first guess was that a job which uses only Arrow pays only for Arrow. It pays for pandas too, if that is installed:
`pa.array`, `pa.table` and `pa.scalar` all import it.

## Measuring it again

```sh
python bench/worker_start.py --cpus 1
python bench/worker_start.py --cpus 8
```
