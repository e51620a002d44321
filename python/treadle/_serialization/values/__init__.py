"""Keeps what `pickle` would lose of an instance or an exception.

| Module | What it is for |
|---|---|
| `instances` | Adds what the pickles of NumPy and of the standard library leave out of an instance. |
| `attributes`, `contents` | Read and restore an instance's attributes and items, past its class's own methods. |
| `errors` | Pickles a task's exception, and builds the exception that `get` raises for any failed object. |
| `exception_state` | Takes an exception apart, and puts it together again without calling its `__init__`. |
| `file_views` | Makes a view of a `numpy.memmap`, or of memory that processes share, arrive read-only. |
| `folders`, `zarr_copies` | Check a value that stands for a folder against what its reader has at that path. |
| `sites` | Says which folder a path leads to, in terms that can be compared between machines. |
"""
