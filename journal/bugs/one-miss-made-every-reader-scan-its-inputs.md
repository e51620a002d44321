# One miss made every reader scan its inputs

## How it showed

After a tenth of 400 machines had vanished, the driver of a shuffle of 10,000 x 10,000 used its whole core for 190 s, while the cluster was idle.

Found by [the stormy night](../runs/heavy-night.md).

## The cause

While any node had lately missed an input, the owner looked through all of each ready task's inputs for one that no node could reach. That is 100 million
lookups, again at each recheck. The driver's profile was led by the two functions that only this loop calls together.

## The fix

The owner first finds the holders that no node can reach, and looks at the inputs only if there is one. The answer is the same.
**The night has not been run again,** so another bottleneck may lie behind this one.

## The cost

None.

## The test

`a_partition_is_overdue_only_while_its_holder_stays_silent_and_readers_keep_missing` checks the holders. No test counts the lookups.
