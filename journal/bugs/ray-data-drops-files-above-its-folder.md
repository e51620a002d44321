# Ray Data drops files whose names leave the folder

## How it showed

With a `FilenameProvider` whose names began with `../`, a write succeeded with none of its rows.

Found by a black-box test of values, tables and writers.

## The cause

A task writes to a private folder, and only the files below that were staged.

## The fix

The private folder has as many private folders above it as the output has real ones, and the files in all of them are staged.

## The cost

A few more folders are made for each task.

## The test

`tests/fixed_issues/ray_data_drops_files_whose_names_leave_the_folder.py`.
