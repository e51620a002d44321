# `submit` left out part of a job's output, and exited with 0

## How it showed

`treadle submit -- seq 2000000`, read at 2 MB/s, printed 915,009 rows and a warning, and exited with 0.

Found by an independent tester of the operator's tools.

## The cause

The node kept the last 4 MiB for followers, and never waited for one. `submit` warned of a gap, but its status ignored
it.

## The fix

The node stops reading a command's output while its submitter is 2 MiB behind, and keeps an ended command's output while
the submitter is still taking it. A job must outlive a submitter that hangs up, so both end once it has not asked for 30
s. After any gap or replaced byte, `submit` exits with 75 in place of 0.

## The cost

A job runs no faster than its output is read, and can stand still for 30 s if its submitter hangs up. Two requests of
the command line have a new field.

## The test

`test_submit_prints_everything_to_a_reader_that_is_slower_than_the_job` and the test after it, in
`tests/operations/test_truthful_commands.py`.
