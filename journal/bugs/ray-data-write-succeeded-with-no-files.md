# A write of Ray Data's succeeded with no files

## How it showed

Another, empty write removed the output's folder meanwhile. `write_parquet` logged 400 rows, and left no file.

Found by a black-box test of the writers.

## The cause

A task whose hidden folder had gone returned an empty list of files as a success.

## The fix

A task's files are in its result, and the commit makes whatever folders they need.

## The cost

That of [staging in the store](readers-counted-staged-files.md). A task that is not deterministic, and dies between giving its files and ending, fails its dataset with `GeneratorDivergedError`.

## The test

`test_a_write_is_whole_although_its_folder_is_removed_meanwhile` in `check/ray_libraries/test_data_files.py`.
