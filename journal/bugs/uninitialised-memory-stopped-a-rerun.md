# Uninitialised memory in a result stopped its rerun

## How it showed

A task returned `groupby().quantile()` of a nullable column, in which one group had only missing values. When both copies
were lost, the rerun was refused. The same happened to a structured array with padding.

## The cause

pandas does not write the value under that group's mask, so it is whatever the worker last had in that memory. It must be
stored as it is, because pandas' later results depend on it.

## The fix

In a worker, NumPy fills every new array with zeros. The extension points the `malloc` of NumPy's default allocator at
that allocator's own `calloc`, as soon as NumPy is imported. NumPy's `PyDataMem_SetHandler` would miss other threads.

The padding of records and long doubles can also come from the C stack, so the pickler of results zeroes it in a copy.

## The cost

Each new array in a worker costs what `numpy.zeros` does: one more pass over a small array, and nothing for a large one,
whose pages come zeroed from the kernel.

## The test

`test_a_lost_result_is_computed_again_whatever_the_workers_addresses_and_history` in
`tests/faults/test_repeatable_results.py`.
