# Workers imported from the folder in which their node was started

## How it showed

Another user left `dataclasses.py` in `/tmp`. After `treadle up` there, the zygote ran that file, which took the key.

Found by the independent review of a92818d.

## The cause

`python -m` puts the current folder first on the module path. An empty or relative entry in the node's `PYTHONPATH`,
`PATH` or `LD_LIBRARY_PATH` had the same effect, and so did a `HOME` of `/tmp`.

## The fix

The zygote starts with `-P`. `cli/search_paths.rs` makes the entries of the node's search paths absolute, and leaves out
those that a stranger could control, for every process that the node starts. One rule, in `treadle-net`'s `trust.rs`,
judges a path by every folder and link on the way to it. A worker that cannot use its job's folder stays in the node's
only if that is safe, and otherwise moves to `/`.

## The cost

A module that workers found only because the node was started beside it must now be on the job's path or on the node's
`PYTHONPATH`.

## The test

`test_workers_do_not_import_from_the_folder_where_the_node_started` and the two tests of search paths in
`tests/operations/test_local_strangers.py`.
