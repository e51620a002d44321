# Followers of a job lost most of its lines in silence

## How it showed

`tail_job_logs` gave 10,923 of 50,000 lines of a job with retries, although it read promptly. A reader that paused for five seconds lost lines from the middle of any job. Neither got an error.

Found by a black-box test of submitted jobs.

## The cause

`logs --follow` asked for the live output under the job's id, and a node keeps it under the life's. It only warned of a gap and exited with 0, and `tail_job_logs` dropped the warning. A `submit` that had attached to a running job did the same.

## The fix

It asks under the life's id, from the first line that the node still has. After a gap it follows the job to its end and exits with 75, so `tail_job_logs` raises. So does an attached `submit`, unless it only came too late for the beginning.

## The cost

A script that follows a flood of output now sees status 75.

## The test

`tests/operations/test_whole_output.py`.
