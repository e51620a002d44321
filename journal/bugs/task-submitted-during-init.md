# A task that was submitted during `init` ran without the job's code

## How it showed

One thread was in `init`, as when several threads make their first calls together, and another submitted a task. Its
worker had no `working_dir`, and went on to serve later tasks. A finalizer that called Treadle in the middle of `init`
started a job with the default settings.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The session could be used as soon as it was connected, before the job's setup was complete. `init` could also re-enter
itself.

## The fix

A submission waits for `init` to finish. A finalizer or a signal handler that has interrupted `init` or `shutdown`
cannot wait, and gets `RaySystemError`.

## The cost

None.

## The test

`test_a_call_in_the_middle_of_init_never_starts_a_worker_without_the_jobs_code`.
