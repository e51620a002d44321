# The backend for joblib ignored an initializer

## How it showed

`joblib.Parallel(initializer=...)` ran its calls without the initializer, and they gave other answers than with joblib's own backends.

Found by an independent tester of the clients.

## The cause

joblib passes such keywords to the backend's `configure`, and the one that we inherited drops them.

## The fix

An initializer, `env` or a task's option that is given to `Parallel` raises `UnsupportedError`, which says what to use.

## The cost

A program that gave one of those, and did not need it, now fails.

## The test

`test_a_keyword_that_the_backend_would_ignore_is_refused` in `tests/libraries/test_joblib_backend.py`.
