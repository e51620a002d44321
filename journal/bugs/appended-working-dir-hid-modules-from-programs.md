# An appended `working_dir` hid modules from a task's programs

## How it showed

The driver and its tasks imported the standard `colorsys`, but a Python that a task started imported the one in the `working_dir`.

Found by a black-box test of a job's surroundings.

## The cause

The copy was on `PYTHONPATH`, which comes before the standard library.

## The fix

If the copy would hide something, a `sitecustomize` module appends it instead.

## The cost

A Python that is started with `-S` does not search such a copy.

## The test

`test_an_appended_working_dir_hides_nothing_from_a_tasks_programs` in `tests/api/test_surroundings.py`.
