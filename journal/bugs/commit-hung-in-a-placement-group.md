# A commit hung in a placement group

## How it showed

An actor that filled its group called `write_parquet`, which never returned. In a trial of Tune's it raised.

Found by a black-box test of the writers.

## The cause

The commit was a task with one CPU, which the caller's group captured.

## The fix

A write's own tasks take no CPU, and leave the group. The caller limits how many run at once.

## The cost

A node may start further workers for them.

## The test

`test_a_commit_needs_no_room_in_its_callers_group` in `tests/libraries/test_writers_against_dask.py`.
