# A job succeeded because word of its deleted files never reached its node

## How it showed

Jobs succeeded without a file that a task had written: if `init` named another node, if the writer's node was drained after the step or the history's keepers were drained in turn, and if another worker was stuck on a disk.

Found by a black-box test of submitted jobs.

## The cause

The command's node asked only about the drivers in its own records. A leaving node gave its losses to the history's keepers, which did not pass them on. An answer that said "not looked yet" was taken for "nothing lost".

## The fix

Each node knows the command of each of its workers, and tells that command's node of a loss at once. At the end, every node is asked about the command itself. One whose workers are stuck searches the copies anyway, and one that cannot search fails the job. A node that the driver itself has started reports through the runner.

## The cost

Every submitted job asks every node at its end, even one that had no driver. A node that has just frozen holds that up for 3 s.

## The test

`tests/faults/test_receipts_for_files.py`, and `tests/fixed_issues/loss/one_stuck_worker_lets_a_job_succeed_without_its_files.py`.
