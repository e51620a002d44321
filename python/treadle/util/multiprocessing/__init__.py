"""A replacement for `multiprocessing.Pool` whose processes are spread over the cluster.

| Module | What it is for |
|---|---|
| `pool` | `Pool` and the results that its methods return. |
| `_processes` | The pool's actors, and the queue of chunks that wait for them. |
| `_globals` | Gives the script's functions one set of globals in each actor. |
| `_views` | Keeps a NumPy view among those globals a view of its base. |
| `_module_state` | Warns when an actor lacks what a module has changed in itself in the driver. |
"""

from multiprocessing import JoinableQueue, TimeoutError

from treadle.util.multiprocessing.pool import Pool

__all__ = ["JoinableQueue", "Pool", "TimeoutError"]
