# The scaler's drain blocked a job for ever

## How it showed

A job put an actor on an idle node between the scaler's look and its drain. The drain waited for the actor, the node took no tasks, and `--max` allowed no other.

Found by a black-box test of the scaler.

## The cause

A node could not decline a drain that was decided from an old look.

## The fix

The node itself checks, in the same step in which it begins to drain, that it has no resident and no new work.

## The cost

None.

## The test

`tests/fixed_issues/scalers_drain_blocks_a_job_for_ever.py`.
