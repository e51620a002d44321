# An idle worker kept an edited package's old code

## How it showed

A task required a wheel whose metadata named a local project. After an edit to the project, the same job's next task
with those requirements ran the old code.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The digest of a task's requirements covered only what they name, so it did not change, and the idle worker was used
again. The [sources that uv recorded](environments-reused-by-name.md) are checked only by a new worker.

## The fix

The digest follows a wheel's metadata, and a project's extras and build requirements, also from inside a `working_dir`.
Where the submitter cannot see everything that uv will read, as with a `setup.py`, a workspace or a path that only the
nodes have, it gives the environment a digest that no worker has yet.

A package that is named by a URL is treated in the same way. So is any path outside the `working_dir`, unless the whole
cluster is on the submitter's machine. A node may have a copy of its own at that path, and an edit to only that copy used
to go unnoticed.

## The cost

With such requirements, each result of `.options(...)` starts workers of its own. They share the built environment. 300
such calls of an empty function took 3 s on two nodes. A wheel whose metadata names a place that another user controls is now refused.

## The test

`test_an_idle_worker_is_not_used_after_an_edit_to_a_project_that_only_metadata_names`, in `test_fresh_code.py`, and
`test_an_idle_worker_is_not_used_after_an_edit_to_the_nodes_own_copy_of_a_project`, in `test_local_strangers.py`.
