# `local://` used another machine's disk

## How it showed

A driver with no node on its machine read a node's file of the same path, and its write left its own folder empty.

Found by a black-box test of the libraries.

## The cause

Data refuses that only for a client of Ray's, and Treadle's driver is never one.

## The fix

`local://` raises `UnsupportedError` unless the caller's node is on its own machine.

## The cost

Such a driver must name a shared folder without `local://`.

## The test

`test_a_local_path_is_refused_if_the_node_is_elsewhere` in `check/ray_libraries/test_data_files.py`.
