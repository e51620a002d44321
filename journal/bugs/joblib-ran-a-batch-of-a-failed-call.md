# joblib gave a call the results of an earlier call that had failed

## How it showed

The test of writes to a memmap failed about one time in seven, with the error of its previous call. Had the leftover
batch succeeded, its results would have come first in the next call's list.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A `Parallel` prepares several batches at a time, and keeps those that it has not sent when a call fails. Its next call
sends them first. joblib 1.6 does this with its own backends too, but a fast backend meets it far more often.

## The fix

When joblib aborts a call, the backend drops the batches that were prepared for it.

## The cost

The backend uses three private attributes of `Parallel`, and does nothing if they are absent.

## The test

`test_a_call_gets_no_results_of_an_earlier_call_that_failed` in `tests/libraries/test_joblib_backend.py`.
