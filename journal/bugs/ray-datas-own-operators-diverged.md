# Three of Ray Data's own operators could not be retried

## How it showed

A task died after its first blocks, and the dataset failed with `GeneratorDivergedError`, though the program's functions were
deterministic. It had a column from `expressions.uuid()` or `expressions.random()`, or it used the disk shuffle.

Found by a tester who killed a task of each kind of operator.

## The cause

The two expressions do not take their seed from where `random_sample` does. The disk shuffle's reducer yields its timings
by code of its own, which the adapter did not reach.

## The fix

The expressions hash a counter with the task's secret of 256 bits, which its retries repeat. The reducer's
timings are noted as the others' are.

A program's own nondeterministic function still fails the dataset, if its task dies between its first block and its end.

| Option | Why not |
|---|---|
| Mix the two runs when their blocks have equal counts of rows | A function that permutes its rows has equal counts, and would lose some in silence. |
| Hold back a task's blocks until it has ended | That ends backpressure, and `take(5)` would wait for a whole file. |
| Seed the worker's global generators | It would undo a program's own seeding, and would not help with `uuid4`, clocks or GPUs. |

## The cost

A UUID takes a hash in place of a system call. That was not measured.

## The test

The cases `uuid`, `random` and `disk` in `check/ray_libraries/test_data_retries.py`.
