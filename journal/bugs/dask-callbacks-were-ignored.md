# Dask's callbacks were ignored

## How it showed

A registered `ProgressBar`, `Profiler` or callback of the program's own was neither called nor refused.
Found by a comparison of the scheduler for Dask with Dask's own.

## The cause

`get` never looked at `Callback.active`.

## The fix

The driver calls them, with each step of the plan as a task. Refusing them would stop programs that only show a bar.
Reporting each node would need every inner result to have a pickle. Dask's `Cache` is still left out, as the manual says.

## The cost

Only under callbacks: a task is submitted when its inputs have finished, and not before. A `posttask` other than tqdm's
has each task's result fetched.

## The test

`tests/libraries/test_dask_callbacks.py`.
