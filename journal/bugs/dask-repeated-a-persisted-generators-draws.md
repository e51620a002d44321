# Dask repeated the draws of a persisted generator

## How it showed

Each `compute` that drew from a persisted object's generator got the same numbers.

Found by a black-box test of Dask.

## The cause

A task was known by its turn in its graph, so the same turn of another graph was taken for a retry.

## The fix

A claim on a generator that a task has made bears the claiming task's id.

## The cost

Such a second `compute` raises `UnsupportedError`.

## The test

`tests/fixed_issues/wrong/dask_repeats_the_draws_of_a_persisted_generator.py`.
