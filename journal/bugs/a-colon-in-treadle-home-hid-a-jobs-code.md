# A colon in `TREADLE_HOME` hid a job's code from its programs

## How it showed

Programs that tasks started, and submitted commands, did not find the job's modules or packages.

Found by a review of a job's search paths.

## The cause

The job's copies lie under that folder, and `PATH` and `PYTHONPATH` cannot hold a colon.

## The fix

Such a folder is named through an open descriptor in /proc.

## The cost

One descriptor for each such folder.

## The test

`tests/api/test_surroundings.py`.
