# Huge pages made a sparse array 500 times as large

## How it showed

Found by a tester, whose task wrote one column of a NumPy array of 512 rows of 2 MiB. Its worker grew by 2 MiB at 9677b56d, and by
1,022 MiB at bd1ef264. That was always so for `np.empty`. For `np.zeros` it was so only if the worker had made another large array
before, so the memory that a task needed depended on the tasks before it.

## The cause

bd1ef264 [let workers have huge pages](../out-of-core-sort.md). NumPy asks for them, and each write then takes 2 MiB. Plain Python
behaves in the same way, but a program that had fitted on a node of 4 GiB would no longer fit.

## The fix

Workers again keep the ban on huge pages that they inherit from their node. Exempting only `np.zeros` would have left `np.empty`.

## The cost

The whole gain: the sort of 1.9 GiB takes 5.1 to 5.5 s instead of 4.0 to 4.5, and filling arrays of 64 MiB takes three times as long.
A first large array is again nearly twice as fast.

## The test

`test_a_sparsely_written_array_takes_only_the_small_pages_that_it_touches`.
