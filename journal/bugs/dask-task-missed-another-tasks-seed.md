# A Dask task missed another task's seed

## How it showed

One task seeded a shared generator, and the next drew unseeded numbers from it. Found by a black-box test of Dask's
scheduler.

## The cause

A task that seeded its copy claimed nothing, so the next task seemed to be the generator's first user.

## The fix

Seeding claims the generator too, although it is never refused. A later draw from an unseeded copy raises.
This does not yet cover NumPy's `Generator`, since an assignment of its state cannot always be seen.

## The cost

A draw that races with another task's seeding raises if it comes second. Its numbers are arbitrary under Dask's own
scheduler.

## The test

`dask_task_draws_unseeded_after_another_task_seeded` in tests/fixed_issues.
