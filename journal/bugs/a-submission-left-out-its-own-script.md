# A submission left out its own script

## How it showed

A submitted command could not open its script if one of its `py_modules` had the same name.

Found by a black-box test of a job's surroundings.

## The cause

Files that would hide the `py_modules` were not sent, although a file may be run or read too.

## The fix

Every file is sent. If names clash, a `sitecustomize` module keeps the `py_modules` ahead of the `working_dir`, and then
runs any other `sitecustomize`.

## The cost

In such a job, each import first looks over the start of the module path.

## The test

`tests/api/test_surroundings.py`.
