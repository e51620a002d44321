# An idle worker keeps an edited package's old code

## How it showed

A task required a wheel whose metadata named a local project. After an edit to the project, the same job's next task
with those requirements ran the old code.

## The cause

The digest of a task's requirements covers only what they name, so it did not change, and the idle worker was used
again. The [sources that uv recorded](environments-reused-by-name.md) are checked only by a new worker.

## The fix

This bug is open, and no fix was built. Naming the project among the requirements avoids it.

## The cost

None.

## The test

`tests/known_issues/wrong/idle_worker_keeps_an_edited_package.py`, which is expected to fail.
