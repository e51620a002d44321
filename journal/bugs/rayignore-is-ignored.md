# Files that .rayignore named were shipped

## How it showed

A `working_dir` was shipped with a file of credentials that its `.rayignore` named, and without its empty folders.

Found by the independent review of a92818d.

## The cause

Packing read only `.gitignore`, and listed only files.

## The fix

Packing reads both files in every folder, and stores empty folders.

## The cost

None.

## The test

`test_what_a_rayignore_names_stays_behind_and_an_empty_folder_is_sent` in `tests/api/test_runtime_env.py`.
