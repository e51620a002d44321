# `--stop-on-signal` did nothing from another machine

## How it showed

SIGTERM ended `submit`, and the job ran on.

Found by a black-box test of submitted jobs.

## The cause

The signals were blocked after the connection was made. The thread of a TLS connection had started by then, and took the signal with its default action.

## The fix

They are blocked before any connection. One that comes before the submission is sent still ends `submit`.

## The cost

None.

## The test

`test_a_signal_stops_the_job_from_a_machine_with_no_node` in `tests/operations/test_submit_once.py`.
