# One full disk failed every job that had a `--working-dir`

## How it showed

Five jobs in a row went to the one node whose disk was full, and failed with 126.

Found by a black-box test of submitted jobs.

## The cause

A job was recorded before its files were unpacked, so a failure to unpack counted as the command's own. That node stayed the least busy.

## The fix

A node has the files unpacked before it takes the job, and refuses it if that fails. `submit` then tries the other nodes, and a standby leaves the job to the others.

## The cost

`submit --no-wait` returns only once the files are in place, or after 15 s.

## The test

`test_a_job_that_may_run_anywhere_passes_over_a_node_that_cannot_write_its_files` in `tests/faults/test_ids_under_faults.py`.
