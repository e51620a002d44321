# A dated log kept a submitted run from resuming

## How it showed

A submitted script wrote an ignored log beside itself, with the time in its name. Its next life adopted nothing.

Found by a black-box test of submitted jobs.

## The cause

Keys covered the names of ignored files that lay beside others, since a task may list their folder.

## The fix

**Still open.** An attempt left a folder's ignored names out of the keys if one had a digit, and relied on what workers saw.
A task with `resume=True` was then adopted although `part-2.csv` had been added, so the attempt was undone.

## The cost

Such a run adopts nothing, unless its log has a subfolder of its own.

## The test

`tests/known_issues/promise/dated_log_beside_the_script_keeps_a_submitted_run_from_resuming.py` shows the bug.
`tests/fixed_issues/resumed_run_misses_a_new_shipped_file_with_a_digit.py` fails with the attempt.
