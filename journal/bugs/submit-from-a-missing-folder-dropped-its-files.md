# A job that was submitted from a folder which its node lacked lost its files

## How it showed

The command wrote a file by a relative path. The job succeeded without a warning, and the file was gone.

Found by an independent tester of the operator's tools, by reading.

## The cause

Such a command runs in a scratch folder, which is deleted when it ends (`_enter_folder`).

## The fix

The job fails with status 75 if it leaves a file there, and says what to do. Keeping the files would not save them, since that folder
is the node's own.

## The cost

A job that leaves only a log there fails too.

## The test

`test_a_job_does_not_succeed_if_it_leaves_files_in_place_of_a_folder_that_its_node_lacks` in `tests/operations/test_submit.py`.
