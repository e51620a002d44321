# Files on another cluster were deleted in silence

## How it showed

A submitted job's driver named another cluster, where a task wrote by a relative path. The file was deleted, and the job succeeded. Found by a black-box test of submitted jobs.

## The cause

Nodes left a submitted driver's losses to its command's node, which cannot ask the nodes of another cluster.

## The fix

If the command's node is no member, the answer to the driver's last report has the losses, and the driver passes them on as notices.
A node there that crashes or answers late is still missed, as is everything if the driver is killed and its command succeeds.

## The cost

Such a driver waits for its workers as it exits, like one that was not submitted.

## The test

`test_a_job_fails_for_what_it_left_on_another_cluster` in `tests/faults/test_receipts_for_files.py`.
