# A restart with fewer nodes hid part of the job history

## How it showed

Eight nodes that shared a history folder were stopped, and one was started. It listed only some of the jobs, with no
warning.

Found by the independent review of a92818d.

## The cause

A node opened only the newest unlocked file, which could be that of a node that had only its own jobs.

## The fix

A node reads every unlocked file. It keeps the others locked until their records are in its own file, and then deletes
them.

In the first version, one old file that could not be read kept the node from reading or saving any. Such a file is now
tried again every five seconds, and commands warn meanwhile (`test_a_file_that_cannot_be_read_hides_only_its_own_jobs_and_only_until_it_can`).

## The cost

The first node to start reads more files. The format is unchanged.

## The test

`test_one_node_reads_the_files_of_all_the_nodes_that_had_its_folder` in `tests/faults/test_job_history_handover.py`, and
a unit test in `daemon/jobs/database.rs`.
