# Uninitialised memory in a result stopped its rerun

## How it showed

A task returned `groupby().quantile()` of a nullable column, in which one group had only missing values. When both copies
were lost, the rerun was refused. The same happened to a structured array with padding.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

pandas does not write the value under that group's mask, so it is whatever the worker last had in that memory. It must be
stored as it is, because pandas' later results depend on it.

## The fix

In a worker, NumPy fills every new array with zeros. The extension points the `malloc` of NumPy's default allocator at
that allocator's own `calloc`, as soon as NumPy is imported. NumPy's `PyDataMem_SetHandler` would miss other threads.
It also asks for huge pages, which older releases of NumPy do only in `malloc`. Without that, a sum of two large arrays took
nine times as long in NumPy 1.26.

The padding of records and long doubles can also come from the C stack, so the pickler of results zeroes it in a copy.

## The cost

Each new array in a worker costs what `numpy.zeros` does: one more pass over a small array, and nothing for a large one,
whose pages come zeroed from the kernel. A sum of 10,000 doubles took 2.4 microseconds and not 1.5, and `numpy.empty` of
8 MB took 80 and not 1.

## The test

`test_a_lost_result_is_computed_again_whatever_the_workers_addresses_and_history` in
`tests/faults/test_repeatable_results.py`.
