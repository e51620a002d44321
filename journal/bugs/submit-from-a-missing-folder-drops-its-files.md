# A job that is submitted from a folder which its node lacks loses its files

## How it showed

The command wrote a file by a relative path. The job succeeded without a warning, and the file was gone.

Found by an independent tester of the operator's tools, by reading.

## The cause

Such a command runs in a scratch folder, which is deleted when it ends (`_enter_folder`).

## The fix

None has been tried, as it was confirmed after the last change. The job could fail if it leaves files there, or the folder could be kept.

## The cost

None.

## The test

`tests/known_issues/loss/submit_from_a_missing_folder_drops_its_files.py`, which is expected to fail.
