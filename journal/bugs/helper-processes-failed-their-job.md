# Helper processes failed their job

## How it showed

A job got 75 although its actor had restarted with a new helper, and had closed that. Another got it for an idle child that `atexit` would terminate.

Found by a black-box test of submitted jobs.

## The cause

Every process that a finished task had left counted as work that nothing does again.

## The fix

**Still open.** Excusing these processes was tried and undone: see `excused-helpers-were-unfinished-uploads.md`. Nothing that a worker can see
tells an idle helper from an upload, and a needless 75 is better than a silent loss.

## The cost

Such a job needs `--kill-leftovers`.

## The test

`idle_helper_with_an_exit_hook_fails_its_job`, `idle_helper_with_a_graceful_exit_hook_fails_its_job` and `restarted_actor_with_a_helper_fails_its_job`
in `tests/known_issues/promise`.
