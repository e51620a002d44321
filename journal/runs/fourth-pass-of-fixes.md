# The fourth pass of fixes

This pass began at 0e8e1434. Time ran out before any fix for the ends of actors, `Pool`, `Queue` or resuming. The README lists what is open.

## What independent tests found at 0e8e1434

| Part | Finds | Outcome |
|---|---|---|
| Values and Dask | 6 | Four scripts pass, one bug is narrowed, and a silent machine's lock is open. |
| The operator's tools | 4, each an `--id` that ran twice | Three scripts pass, and one bug is open. |
| A record of requests | 0 | It covered only some promises, on a stale build. |
| The fixes, at 97a46dd0 | 1 | It is repaired. Most fixes were only read, or had no trial. |

## Tests and promises that changed

- `test_ended_writes.py` is stricter. A new test of Dask waits 90 s where its find waited 50.
- Sentences on two copies, timely drains, old disks and `Queue` are qualified to agree with other pages. Dask's callbacks, suspicion after 8 s and drains beyond `--max` are known issues.
- A silent reader's async generator may pass its limit while calls wait for a lock.
- An independent reading found these weaker than at 9677b56d, and they were [restored later](../bugs/fixes-weakened-promises.md). A task may run twice if its result finds no room.
  `test_limits_of_reruns.py`, `test_lineage.py`, `test_lineage_limits.py` and `late_attempt.py` wait more or check less. Simulated corruption misses repairs that are sent in steps.

## The costs

A job gets 75 if an actor leaves work in an executor, even a prefetch. Queued tasks fail after 6 s of full disks, even if room would have come.

`bench/shuffle.py` and `bench/micro.py` ran three times on each commit, in turn, on 32 idle cores. These are the medians. The main job's ranges overlap.

| | 9677b56d | 7feb0275 |
|---|---|---|
| The main job | 2.21 s | 2.38 s |
| Tasks a second from one driver | 144,209 | 132,588 |
| Round trips of a task a second | 1,982 | 1,727 |
| Round trips of an actor's call a second | 2,262 | 1,876 |

## The runs

At 97a46dd0, CI passed, as did 5,000 seeds from 77000000 and 333 of the 334 cases that were known at 9677b56d. One script of `Queue` broke. No clean run is claimed.
