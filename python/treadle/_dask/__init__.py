"""What is behind `treadle.util.dask`.

| Module | What it does |
|---|---|
| `nodes` | The kinds of node that we add to Dask's graphs. |
| `shuffle` | Makes Dask build a data frame's shuffle out of those nodes. |
| `pieces` | Cuts a partition into the pieces of a shuffle, and concatenates them again. |
| `plan` | Turns a graph into a list of tasks. It needs no cluster. |
| `run` | Submits those tasks, and holds each ref for only as long as it is needed. |
"""
