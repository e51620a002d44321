# A history folder that the node would not use was accepted

## How it showed

With a `--history-dir` of mode 777, every command succeeded and the history was empty after a restart.

Found by the independent review of a92818d.

## The cause

The folder was first checked when there was a record to save, and the refusal went only to the node's log.

## The fix

`treadle up` and `treadle node` check the folder before they start. They refuse one that the user named, and warn of a
default one.

## The cost

A node that used to start with such a folder no longer does.

## The test

`test_a_history_folder_that_cannot_be_used_is_refused` in `tests/faults/test_job_history_handover.py`.
