"""The implementation of `treadle.util.dask`, the scheduler that runs Dask's graphs as Treadle tasks.

In this package, a "node" is a node of a Dask graph, and not a node of the cluster.

| Module | What it is for |
|---|---|
| `nodes` | The kinds of node that Treadle adds to Dask's graphs. |
| `shuffle` | Makes Dask build a data frame's shuffle out of those nodes. |
| `rechunk` | Does the same for an array's `rechunk`. |
| `hashing` | Makes equal frozen sets go to the same partition of a shuffle. |
| `filters` | Lets a filter of Parquet's rows ask for NaN. |
| `pieces` | Cuts a partition into the pieces of a shuffle, and concatenates them again. |
| `writers` | Finds the nodes that write files or arrays, and makes them safe to run on a cluster. |
| `diversion` | Has the files that a writer opens staged by `treadle._output`. |
| `zarr_chunks` | Does the same for the chunks of a Zarr array. |
| `overwrites` | Has an overwrite of Parquet stop the folder's other writes. |
| `annotations` | Finds each node's retries, and refuses the options that would not be obeyed. |
| `declines` | Notices `annotate(resume=False)` as it is made. |
| `settings` | Carries the driver's settings, such as pandas' options, to the tasks. |
| `targets` | Refuses a delayed target of `store` whose copy would not write to the same place. |
| `generators` | Refuses tasks that would repeat each other's random numbers. |
| `locks` | Makes a program's `SerializableLock` hold between workers. |
| `callbacks` | Tells Dask's callbacks, such as a `ProgressBar`, of each task. |
| `backlog` | Holds back the tasks that make chunks while earlier chunks are unread. |
| `plan` | Turns a graph into a list of tasks. It needs no cluster. |
| `program` | Turns one task's nodes into a flat list of calls. |
| `shortcuts` | Selects a frame's columns faster than pandas does by their names. |
| `siblings` | Pickles only once what the tasks of one kind share. |
| `run` | Submits those tasks, and holds each ref for only as long as it is needed. |
"""
