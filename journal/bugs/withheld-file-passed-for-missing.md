# A withheld file passed for missing

## How it showed

A submitted command made an ignored file of 300 MiB, and `os.path.exists` told its task that there was none.

Found by a black-box test of a job's surroundings.

## The cause

Such a file is a link that cannot be followed, and that function hides every error.

## The fix

In a worker whose copy has such files, `os.path.exists` and `os.path.isfile` know the link.

**Still open:** other programs. No kind of file serves them all: root would read an unreadable stand-in as zeros, and a socket is no regular file.

## The cost

One more system call for each missing path, in those workers only.

## The test

`test_an_ignored_file_that_does_not_fit_fails_only_its_readers` in `tests/api/test_ignored_files.py`.
