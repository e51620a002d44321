# Lay out a node's table of tasks for the CPU cache

## The problem

When 16 owners submitted tasks at once, a node's event loop had up to 200,000 tasks in a hash table, at 192 bytes each.
It spent its time on cache misses.

## The options

These are release builds on a shared machine of 32 cores with a load of 20 to 140, with the two sides run in turn. The
option that was dropped has no commit.

| 320,000 tasks from 16 owners | Node's CPU | |
|---|---|---|
| At first | 1.78-1.94 s | |
| Tasks boxed, so that the table is small (983686c) | 1.28-1.31 s | Kept |
| No owner sends a node more than 2,048 tasks | 0.99-1.14 s, against 1.03-1.25 | Dropped: one driver fell from 305,000-375,000 a second to 183,000-252,000 |
| Consecutive task numbers hash to neighbouring buckets (6910b6f) | 0.87-1.14 s, against 0.99-1.24 | Kept: the median of nine rose from 421,000 a second to 482,000 |

## The choice

A node's tasks are boxed, and consecutive tasks of one owner go in neighbouring buckets.

## Wrong guesses

We guessed that a short queue on the node would be enough to cover the round trip to the owner. On a busy machine it is
not.

## Measuring it again

```sh
python bench/micro.py tasks_from_many_owners
```
