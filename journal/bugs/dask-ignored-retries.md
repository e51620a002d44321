# Dask's `retries` were ignored

## How it showed

A task that was built under `dask.annotate(retries=2)` failed its graph the first time that it raised.

Found by an independent review of 0.1.0.

## The cause

Nothing read the annotation, and Dask's optimisers drop it.

## The fix

The numbers are read from the layers as they were built, and follow their nodes through Dask's fusion
(`_dask/annotations.py`). The driver submits a failed stage again, and its readers wait until it has succeeded. A node with
retries is fused only with the same chunk's nodes that have the same number.

| Option | Why not |
|---|---|
| Treadle's `retry_exceptions` | `max_retries` counts crashes too, so `retries=1` would either weaken recovery or retry three times. |
| A loop in the worker | The failed try may have changed its input, or used up an iterator. A generator that has raised then looks merely short. |
| Skipping Dask's optimisers | Loses the fusion of slices into reads, and `from_delayed` optimises by itself. |

## The cost

The readers of a stage with retries are submitted only when it ends, and a chain of such stages is not fused. A rerun for a lost
chunk has no retries for exceptions. Dask itself drops the annotations of a data frame's own operations.

## The test

`test_a_task_has_exactly_the_retries_of_its_annotation` and the test after it, in `tests/libraries/test_dask.py`.
