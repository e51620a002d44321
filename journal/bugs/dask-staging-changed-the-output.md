# Staging Dask's files changed where they went

## How it showed

Once files were staged, a delayed `numpy.save` to a name of digits lost its extension, and a file's other hard links kept
their old rows. On S3, a folder with brackets in its name raised `FileNotFoundError`, and a file whose name was also a
prefix was put under that prefix. By reading, nodes that run as another user than the driver could not write in its
hidden folder.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A move is not a write: it replaces the name, and fsspec's `mv` expands patterns and moves into folders. The driver made
the hidden folder whenever the nodes could see it.

## The fix

A file is moved only where that is the same as writing it, and is otherwise copied into its target. The driver's hidden
folder is used only if it belongs to the nodes' user. Only names that `to_npy_stack` gives are staged for `numpy.save`.

## The cost

One more request for each file in an object store. Where the users differ, each commit is a task.

## The test

`tests/libraries/test_dask_writers.py`: `test_a_users_own_call_of_numpy_save_gets_its_extension`,
`test_a_file_with_two_names_is_written_through`, `test_a_commit_in_an_object_store_takes_names_literally` and
`test_the_hidden_folder_belongs_to_the_nodes_user`.
