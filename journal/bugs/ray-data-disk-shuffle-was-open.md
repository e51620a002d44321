# Ray Data's disk shuffle was open to strangers, and failed on two machines

## How it showed

Another user read the shuffled rows in `/tmp`, and their port asked for no key. With separate temporary folders a `groupby` raised `FileNotFoundError`.

Found by a black-box test of the libraries.

## The cause

Data's files had the default modes, and its Flight server has no authentication. Every node's file server was started on the keeper's node.

## The fix

The files are in the job's private folder on each node. Reducers fetch them by calls to the server's actor, which stays on its node and opens no port.

## The cost

Fetched pieces pass through the object store. That was not timed. As on Ray, the death of a node that has such files fails the dataset.

## The test

`test_a_disk_shuffle_on_two_nodes_opens_no_port_and_no_file_to_others` in `check/ray_libraries/test_data_files.py`.
