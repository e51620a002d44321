# The count of periodic system calls failed on an idle machine

## How it showed

`test_a_piece_costs_no_more_than_it_did[spilled]` counted 5,549 calls a second against its limit of 5,000. On an idle machine it always counted about 7,000
or more, and `arrow` often passed its limit of 2,000.

Found by a run of CI.

## The cause

A thread that spills looks at the free memory for each file. The test took those calls for periodic ones, so the faster the run, the higher their rate.
A waiter also reads the machine's load every 5 ms while messages follow each other closely, which took five calls.

## The fix

A spilling thread's calls count towards the limit for each piece, which is unchanged. That case's limit by the second is lowered to 3,000.
The load and the memory's limits are read with fewer calls.

## The cost

None.

## The test

`tests/scale/test_counts.py`, on an idle machine and beside 48 busy loops.
