# Daft could not convert to or from Dask's frames

## How it showed

`to_dask_dataframe` and `from_dask_dataframe` raised errors.

Found by an earlier check of the libraries, which left it as a known issue.

## The cause

Ray's Dask scheduler keeps bare refs in a graph, and Daft relies on that in both directions. Ours wraps each in a node.

## The fix

Daft's adapter wraps and unwraps them. Resolving bare refs in every graph would have changed programs that pass a ref to a
delayed function and `get` it there.

## The cost

None. Ray Data's `to_dask` and `from_dask` have the same cause, and still fail.

## The test

`test_daft_converts_to_and_from_dask` in `check/libraries/test_libraries.py`.
