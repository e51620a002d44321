# A replaced life's success hid a failed job

## How it showed

The first life of a job with `--id` exited with 0 while its node was cut off, and the second failed. `treadle jobs ID` then said that there was no such job. Found by fault tests of the operator's tools.

## The cause

A replaced life's success is noted as the id's. `History::find` took the note for that of a later job whose record had been dropped, and hid the failed one as an earlier try.

## The fix

A failed job is hidden only if no listed job of that id has a life that succeeded.

## The cost

None is known. Once the history has dropped the replaced life's record, the job is again found only by Treadle's own id for it.

## The test

`tests/fixed_issues/id_of_a_failed_job_is_not_found_after_a_replaced_lifes_success.py`.
