# A task with its own folder lost its submitted modules

## How it showed

A task that named a `working_dir` imported an old module there, and its driver the one in the submitted `py_modules`.

Found by a black-box test of a job's surroundings.

## The cause

Those modules travel inside the job's folder, which the task replaced.

## The fix

They are taken from the job's archive, and sent as one of their own.

## The cost

The process that names such a `working_dir` reads the job's archive.

## The test

`tests/api/test_surroundings.py`.
