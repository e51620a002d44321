# Waiting reducers held back an unrelated reader

## How it showed

Eight tasks on four CPUs waited for a list of refs that became ready one a second. A task of another function, which needed only
the first of its own ten refs, then took 13.6 s on idle CPUs, against 4 ms before list readers were paced. A task that watches
maps and cancels the slow ones would start only when they had all ended.

Found by a tester, who read the code.

## The cause

All of an owner's early readers shared each node's room. It doubles only while the oldest one's refs make no progress.

## The fix

Each function has its own room. Room for each list was not built: the reducers of a ragged shuffle all have different lists, and
would not be paced.

## The cost

A node may hold a waiting worker for each CPU and each function. Tasks of one function still wait for each other. 32 that each
picked one ref from a list of 32, which became ready in reverse order, took 14.5 s against 8.9 (one run each, on a busy machine).

## The test

`test_the_readers_of_one_function_do_not_hold_back_those_of_another`.
