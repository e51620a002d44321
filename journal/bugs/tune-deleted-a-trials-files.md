# The files in a trial's own folder were deleted

## How it showed

Each trial saved a model under `get_trial_dir()`. The search succeeded, and `storage_path` had none.

Found by a black-box test of the libraries.

## The cause

That folder is one which Tune's driver copies, and the trials' workers had another.

## The fix

It is now the trial's folder in `storage_path`. For an object store it is a local one, which the trial uploads when it ends.

## The cost

With an object store, a trial whose process is killed loses what it had written there.

## The test

`test_what_a_trial_writes_in_its_own_folder_is_kept` in `check/ray_libraries/test_searches_and_their_driver.py`.
