# Copying a backup over a running node's history lost all of it

## How it showed

A backup of the history's folder was copied back while the nodes ran. After the next restart no job was left, not even
the backup's.

Found by an independent tester of the operator's tools.

## The cause

A node trusted its open file for as long as it ran. It wrote on into a file that had been replaced, which the next start
deleted as damaged, or into one that had been deleted.

## The fix

Before each write, and when it leaves, a node checks that the file is as its last write left it. If not, it opens the
folder afresh and saves all that it has in memory.

## The cost

One `stat` before and after each write. The file that was copied back may be deleted as damaged, so a backup is still
restored with the nodes stopped.

## The test

`test_a_node_saves_the_history_again_if_its_file_is_replaced_while_it_runs` in
`tests/faults/test_job_history_faults.py`.
