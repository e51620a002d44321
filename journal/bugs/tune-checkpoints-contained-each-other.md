# Checkpoints of a trial's folder contained each other

## How it showed

Six checkpoints of `get_trial_dir()` held 1, 2, 4, 8, 16 and 32 models.

Found by an independent test of the fixes to the writers and libraries.

## The cause

That folder is also where Tune puts the checkpoints.

## The fix

A checkpoint from within that folder is first copied aside, without Tune's own checkpoints.

## The cost

One more local copy of such a checkpoint.

## The test

`test_a_checkpoint_from_the_trials_folder_has_its_own_model_only` in `check/ray_libraries/test_searches_and_their_driver.py`.
