# `why` missed a deadlock beside a slow task

## How it showed

An actor's call got a list of a slow task and of a call to itself. `why` said only that it was waiting for the slow task.

Found by an independent tester of the operator's tools.

## The cause

An explanation was a chain, so a blocked call, or a task with pending inputs, named only one of the refs that it waited for.

## The fix

Each answer lists all the refs without which its task cannot go on, up to 4,096. If the first chain shows no deadlock and no silent process,
`why` searches the others, depth first (`calls/why.rs`).

## The cost

`why` asks about everything that a ref depends on, for up to 3 s, and misses a deadlock that it has not reached by then.

## The test

`test_a_deadlock_is_found_among_slow_tasks`, in `tests/observability/test_why.py`.
