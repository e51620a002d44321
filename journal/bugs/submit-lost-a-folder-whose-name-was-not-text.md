# A submitted command ran in a scratch folder without saying so

## How it showed

A command was submitted from a folder whose name was not UTF-8. It succeeded, but the file that it had written was gone.

Found by an independent tester of operations.

## The cause

The name was sent as text, so the node found no such folder. The command then runs in a scratch folder, which is deleted.

## The fix

The name is sent as bytes. A node that may not enter the folder says so in the job's output.

## The cost

The type of a field of `Submission` has changed.

## The test

`test_a_command_runs_in_a_current_folder_whose_name_is_not_text`, in `tests/operations/test_submit.py`.
