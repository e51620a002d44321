# A stop at a job's end hid its lost files

## How it showed

A submitted job's task wrote a file in its copy. The command exited while another node was silent, and the job was stopped during the wait for that node.
It succeeded, although the file was deleted.

Found by a tester, by reading, and then shown.

## The cause

A stop ends the wait for the nodes' losses, and those that had been heard were dropped with it. But whether the job was stopped had been read before that wait.

## The fix

It is read afterwards, so the job counts as stopped.

## The cost

None.

## The test

`test_a_job_that_is_stopped_while_its_losses_are_collected_does_not_succeed`, in `tests/operations/test_submit.py`.
