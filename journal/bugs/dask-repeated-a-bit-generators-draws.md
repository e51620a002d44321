# Dask repeated the draws of a bit generator or a seed sequence

## How it showed

Tasks got equal numbers in silence if they shared only a bit generator, spawned from one `SeedSequence`, or assigned a state after drawing. Tasks that each reset a shared `MT19937` were refused.

Found by a black-box test of Dask.

## The cause

Only the `Generator` was watched, which has no state of its own. An assignment was guessed from the state afterwards.

## The fix

Bit generators and seed sequences are watched. A task's bit generator notes when its state is read or assigned, so the guess is gone. The seeds of Dask's own random arrays are left alone.

## The cost

A graph that sends a `SeedSequence` starts one actor. In a task, a bit generator's class is a subclass of NumPy's.

## The test

`dask_tasks_repeat_the_draws_of_a_shared_bit_generator`, `dask_tasks_spawn_the_same_child_of_a_seed_sequence` and
`dask_refuses_tasks_that_reset_a_shared_mt19937` in tests/fixed_issues, and `tests/libraries/test_dask_shared_objects.py`.
