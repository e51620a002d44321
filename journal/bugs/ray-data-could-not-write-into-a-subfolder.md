# Ray Data could not write into a subfolder

## How it showed

With a `FilenameProvider` whose names began with `sub/`, a write raised `FileNotFoundError`, although that folder existed.

Found by a black-box test of the writers.

## The cause

A task writes to a private folder, which has none of the real one's subfolders.

## The fix

The sink makes a file's folder before it opens the file.

## The cost

A subfolder that does not exist is made, where Ray raises.

## The test

`tests/fixed_issues/promise/ray_data_cannot_write_into_a_subfolder.py`.
