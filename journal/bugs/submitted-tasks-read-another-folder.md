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

A `working_dir` that the program names is still where its workers start, wherever the driver is, since the program has asked for that. A later
`chdir`, and a driver that was not submitted, were left at first, and [cured afterwards](relative-path-meant-another-file-in-a-task.md).

## The cost

None.

## The test

`test_a_relative_path_means_the_same_file_in_a_submitted_driver_and_its_tasks`, in `tests/operations/test_submit.py`.
