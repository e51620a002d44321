# A resumed run took every shipped file for a new one

## How it showed

A run with a `working_dir` or `py_modules` adopted no task that had imported a shipped module.

Found by the tests of resumed runs.

## The cause

The worker knew an unpacked file by a date of its own, which stayed as it was when unpacking began to give other times.

## The fix

It asks the function that gives those times.

## The cost

None.

## The test

`test_the_readers_of_untouched_shipped_files_are_adopted` in `tests/api/test_resume_keys.py`.
