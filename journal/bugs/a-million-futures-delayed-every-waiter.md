# A million futures delayed every waiter of their process

## How it showed

With a million waits pending, a waiter woke up to 4 s after its object was saved.

Found by an audit. `bench/storms/waking.py` repeated it only when the million waits were futures in the waiter's own process. With
`wait` or `as_completed` there, the p99 was at most 0.73 s, and with the million in other processes 0.42 s.

## The cause

A pending future was about twenty objects and 3 KB, and every thread stood still while Python's collector visited them. Settling one
took 36 µs, several times as long as making its result, so a new future also waited behind a backlog of old ones.

## The fix

A future's condition variable is one object until a thread waits on it, and its closures are gone. The 4,096 latest callbacks have a
pool of their own. These are single runs on four cores of a busy machine, with `--nodes 4 --first-way 3`.

| | Before | Fewer objects | And the second pool |
|---|---|---|---|
| In a borrower (`--beside`): the release; its p99 of waking | 58 s; 3.5 s | 15 s; 0.75 s | |
| In the owner (`--in-owner`) | 32 s; 2.1 s | 16 s; 2.9 s | 15 s; 1.8 s |
| The p99 while the futures are made and held | 0.9 to 1.3 s | 0.9 to 1.0 s | 0.9 s |

An owner that runs a million tasks while it settles their futures still missed the limit of 1 s, [for another cause](paused-callbacks-multiplied-their-threads.md).

## The cost

The future replaces `_condition`, a private attribute of `concurrent.futures.Future`.

## The test

`test_a_pending_future_gives_the_collector_few_objects_to_visit` and `test_a_new_future_does_not_wait_behind_thousands_of_old_ones`
in `tests/api/test_futures.py`.
