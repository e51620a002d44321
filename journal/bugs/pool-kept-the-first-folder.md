# A new `Pool` worked in the folder in which its job had begun

## How it showed

A script changed its folder and made a second pool, which read the first folder's file by a relative path. A variable
that was set between the two pools was missing too.

Found by an independent tester of the clients.

## The cause

A job's folder and variables are fixed by `init`, which the first pool calls.

## The fix

A pool sends its processes what has changed since then (`_runtime_env/drift.py`). The folder and the search paths are
judged as the job's own are. A `working_dir` stays the current folder, and the variables that are read only as a process
starts are left out, as is `CUDA_VISIBLE_DEVICES`.

## The cost

On a machine that lacks the new folder, the process works in `/`.

## The test

`test_a_new_pool_has_the_present_folder_and_variables` in `tests/libraries/test_multiprocessing_pool.py`.
