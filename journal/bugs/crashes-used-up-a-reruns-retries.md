# Crashes used up a rerun's retries

## How it showed

A node crashed twice more while a task with one retry was run again, and the saved result was lost for good. When the driver's rerun of a silent worker's task used up its retries, reads gave errors that were not final for an hour. One passing error of a library's own class lost a result too.

Found by black-box tests of reruns.

## The cause

A rerun that had no retry left always ended the hope of making its result.

## The fix

A rerun outlasts four exceptions, crashes or lost nodes that its retries do not cover. There is a limit, since it may be their cause, and nothing tells an unknown error that will pass from one that will not. They have a count of their own: an independent test showed that refused connections, which should spend nothing, had used up the four. A stand-in for a silent worker is tried again after any crash of its process.

## The cost

A rerun that always raises or crashes repeats its effects four more times, and its final error comes 15 s later. A stand-in that always crashes is tried every 8 s, until its result is dropped or its creator is back or dead.

## The test

`test_a_rerun_outlasts_a_few_failures_of_no_known_kind`, `test_a_rerun_outlasts_more_lost_nodes_than_it_has_retries`, and `crashed_stand_in_is_not_tried_again` and `hindered_rerun_has_no_tries_left_for_one_exception` among the fixed issues.
