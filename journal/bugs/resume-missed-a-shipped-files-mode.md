# A resumed run missed a shipped file's new mode

## How it showed

A task found no program in its `working_dir`, since the file was not executable. After `chmod +x`, the next life adopted that task.

Found by a black-box test of resumed runs.

## The cause

The description of the folder that holds the script had the names and contents of its files, but not their modes.

## The fix

It has each file's mode in the archive too.

## The cost

None.

## The test

`test_a_shipped_file_that_was_made_executable_has_changed` in `tests/api/test_resume_keys.py`.
