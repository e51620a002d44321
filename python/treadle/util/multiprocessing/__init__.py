"""A replacement for `multiprocessing.Pool` whose processes are spread over the cluster.

| Module | What it is for |
|---|---|
| `pool` | `Pool` and the results that its methods return. |
| `_processes` | The pool's actors, and the queue of chunks that wait for them. |
| `_snapshot`, `_parcels` | Copy the script's globals as they are at `Pool()`. |
| `_globals` | Gives the script's functions one set of those globals in each actor. |
| `_caches`, `_views` | Copy what no pickle keeps: a cache's entries, and the memory that arrays share. |
| `_unsent` | Makes a global raise if it cannot be copied. |
| `_sealed` | Tries steps in a forked child that the kernel keeps from any effect. |
| `_top_level` | Runs a guarded script's top level again, for what it does to libraries. |
| `_run_once` | Finds the functions whose set-up of a library a copied global may skip. |
| `_routines` | Reads from code which variables and libraries it may change. |
| `_modules` | Imports the program's own modules afresh, and raises if they differ from the driver's. |
| `_fingerprints` | Sums up those modules' variables for that comparison. |
"""

from multiprocessing import JoinableQueue, TimeoutError

from treadle.util.multiprocessing.pool import Pool

__all__ = ["JoinableQueue", "Pool", "TimeoutError"]
