# No job started after a long disk stall

## How it showed

A minute into a stall of the disk under `--dir`, a job that sent no code got no worker.

Found by the independent review of a92818d.

## The cause

The zygote itself removed an earlier job's code, and blocked on the disk. An idle zygote did so as it ended, and the
node waited for it without limit before it started another.

## The fix

A short-lived process evicts the code, and the zygote never waits for it. The node waits only a second for a zygote
that it has killed.

## The cost

A zygote whose node has a code cache forks every 15 s.

## The test

The second test in `tests/faults/test_stalled_node_folder.py`.
