# A budget cut lineage although its further copy had found no room

## How it showed

A cut of the lineage asks for a further copy of each result first. If the other disks were full just then, the tasks were forgotten all the same.

Found by a review of the code.

## The cause

A holder answered `SparesMade` after the first refusal.

## The fix

It keeps trying for 10 s. **The rest is open:** after a longer shortage, or once the further copy is lost too, such a result is lost for good. Keeping every task would need memory or disk without bound.

## The cost

With full disks, a lineage stays beyond its budget for 10 s longer.

## The test

The test in `node/replicator/repair_planner/tests.rs`. The rest is a test in `tests/faults/test_limits_of_reruns.py` that is expected to fail.
