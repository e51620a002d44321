# Submit exited with the wrong status when it could not print

## How it showed

For a job that exited with 3, `submit` gave 1 with its output on a full disk, and 101 through `2>&1 | head -1`.

Found by the independent review of a92818d.

## The cause

A failed write ended the following, and `eprintln!` panics on a closed pipe.

## The fix

`submit` follows the job to its end whatever becomes of the output, and no command panics when it cannot write to
standard error. A job that succeeded but whose output could not be written gives 75.

## The cost

None.

## The test

`test_submit_gives_the_jobs_status_when_it_cannot_print_and_does_not_hide_lost_output` in
`tests/operations/test_truthful_commands.py`.
