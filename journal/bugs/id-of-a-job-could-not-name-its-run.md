# A job's id could not name its run

## How it showed

With `--retries` and an `--id` that had a no-break space, the job started, and its `init` raised `ValueError`.

Found by a tester of resumed runs.

## The cause

`submit` refuses control characters, and `init` refused whatever Python calls unprintable.

## The fix

Both refuse only control characters.

## The cost

None.

## The test

`test_any_id_that_submit_takes_can_name_a_run` in `tests/api/test_resume.py`.
