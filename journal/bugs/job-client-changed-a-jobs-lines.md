# `get_job_logs` changed a job's lines

## How it showed

Colour codes came back escaped, CRLF as LF, and text before a carriage return was dropped.

Found by a black-box test of submitted jobs.

## The cause

The client read what `treadle logs` prepares for a terminal.

## The fix

It asks for the lines as they are.

## The cost

None.

## The test

`test_a_client_gets_a_jobs_lines_as_they_were_printed` in `tests/operations/test_whole_output.py`.
