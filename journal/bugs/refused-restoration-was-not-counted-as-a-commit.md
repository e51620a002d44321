# A refused restoration was not counted as a commit

## How it showed

A node's invariant said that a result waited for a commit that was not running.

Found by the simulator (seed 12048030115).

## The cause

When a full disk refuses a rerun's restoration, an ordinary commit is queued for the next tick. `has_commits` and `is_committing` did not look at that queue, so the node did not ask for a punctual tick either.

## The fix

Both count it. The rest of the seed then passes, with the typed error for a full disk.

## The cost

None.

## The test

The seed is in `once-failed.txt`.
