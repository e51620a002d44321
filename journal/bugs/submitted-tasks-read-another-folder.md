# A submitted job's tasks read another folder than its driver

## How it showed

A command with `--working-dir` changed to the subfolder `sub`, and ran its script there. The driver opened `sub/config.txt`, and its task opened `config.txt` at the top.

Found by an independent tester of the release.

## The cause

The submitted folder was passed on as if the program had named it as its `working_dir`, and workers start at the top of one of those.

## The fix

A submitted folder only stands in for the driver's. Workers start where the driver was at `init`: in the same part of their own copy, or at the same
path if the driver had left the copy. A `Pool` and an `Executor` follow later changes in the same way. If a machine lacks that path, the job gets an
empty folder there, and not the node's own.

Two cases are left as they are, because programs rely on them and Ray does the same. A `working_dir` that the program names is where its workers start,
wherever the driver is. And the workers of a driver that was not submitted start in the node's folder if they lack the driver's, which is how an image's
data files are found. An empty folder there would also turn files that survive today into files that are deleted, with no job to fail.

## The cost

None.

## The test

`test_a_relative_path_means_the_same_file_in_a_submitted_driver_and_its_tasks`, in `tests/operations/test_submit.py`.
