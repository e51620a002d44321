# The second pass of fixes

This pass began at 9896d031, where [the first](first-pass-of-fixes.md) ended. Each bug has its own file in `bugs`, and the README lists what
is still open. All of it ran on one busy machine.

## What independent tests found

| Part | Commit | Finds | The worst |
|---|---|---|---|
| Reruns | 9896d031 | 1 | A `copies=1` result that held its own task's ref was lost with one node. |
| A record of requests | 9896d031 | 2 | Results that rested on an ended actor got no further copy. |
| The store and disks | bfbdf846 | 5 | Repairs went back to a failing disk, and one restart lost up to 62 of 100 puts. |
| Jobs, resuming, drains and the scaler | bfbdf846 | 11 | A job succeeded although a task's thread was killed. A stopped command deleted its successor's output. |

The scripts of all 19 now pass, but several of their families are only narrowed. The first two tests were cut short, and covered little.

The records had 519,245 requests under 64 faults, and showed no wrong value. About 880 submitted jobs under faults broke no rule, but one stayed lost
after drains alone, which did not repeat.

| Verdict of the records | Promises |
|---|---|
| Held | C1 to C3, C10, C11, C15, C18, A1 to A5, A8, A10, S4, S10, S11, G1, G4, G5, O3, O4 and O6 |
| Broken on full disks, for results with one copy | C8 and C13 |
| Flagged, and not traced | C4 (waits of 33 to 44 s while disks were full) and C9 (recoveries of 12 s, and one transient error) |
| No verdict | All the others |

## What independent tests found in the fixes

| Part | Commit | Finds | Regressions | Outcome |
|---|---|---|---|---|
| `Pool`, `Executor` and streams | bfbdf846 | 12 | 11 | Nearly all of the changes to `Pool` were undone. |
| Resuming and `Queue` | bfbdf846 | 8 | 6 | The fixes for an event loop's items and for a dated log were undone. |
| Writers, jobs' files and `Executor` | f6a94223 | 8 | 7 | The change to Dask's `store` was undone. |
| The store, reruns and the scaler | 6014cb17 | 7 | 4 | Mended, but a refused subtask's case only narrowed. |
| Jobs' left work, and resuming | 6014cb17 | 9 | 5 | Three mended. |
| Actors, commits and mappings | 666cab98 | 7 | 4 | Two mended, and the flush at a group's removal undone. |

Five regressions were kept, since each is an error in place of a loss or of doubled rows:

- A `Queue`'s log can make a `put` fail that used to fit.
- Output to NFS, to an object store other than S3 or to a folder that only the nodes see must fit the stores and their disks.
- A submitted job fails for an idle helper process, and for a restarted actor's helper.
- It also fails if it drops a busy actor with a hook just after removing its group.

These repairs had no independent test: 81cd5520, ecd553ed, fa397d18, 1a6f2afc, and everything after 666cab98.

## Tests and promises that changed

| Change | Independent verdict |
|---|---|
| The simulator's oracle inspects an input that it has only seen read. | As strict |
| Two tests of a `Queue`'s log have smaller stores and a spill limit, since a log is no longer cut while there is room. | As strict, but docs/ray.md bounds the log's room less tightly |
| `test_ended_writes.py` demands that a failed commit leave no rows. | Stricter |
| A Rust test replaces a script that timed the search of a job's copy. | Narrower |
| Tests replace the scripts of fixed bugs in jobs' files and processes. | As strict |
| docs/resume.md: long strings in globals are compared by address. | Weaker than earlier in this pass |
| docs/sharing.md: left threads fail a job, except an executor's. | Stricter, and the exception is a known issue |
| docs/cluster.md: a node with an unreadable disk declines some copies. | Weaker, and since narrowed |
| docs/promises.md: a rerun gets four more tries, whatever `retry_exceptions` says. | None |
| The expected failure for sets of alike instances is split, and losing one node passes. | None |
| The script of a file that is written after a node's last result is marked as showing only sometimes. | None |

Seed 72002056 was [the oracle's fault](../bugs/oracle-missed-the-size-of-a-read-input.md). In seed 8000000174 a task with no retries got `NodeDiedError`,
and the trace shows no frame that had carried it to that node. That stays open. Seeds 71003832, 6048030089 and 3048000568 now pass, and were not traced.

## The costs

- A submitted job fails with 75 if a function leaves a thread that is no daemon, even an idle one.
- A resumed run adopts nothing more from a worker whose task has changed a global of the program's own modules. The comparison takes up to 5 ms a task.
- Output beyond a quarter of the stores is written twice, which was not timed.
- A rerun's final error comes up to 15 s later, and a job's end can wait 5 s for a flush.

`bench/shuffle.py` and `bench/micro.py` ran three times on each commit, in turn, on 32 idle cores. These are the medians, and the ranges overlap in every row.

| | 9896d031 | 42edeb88 |
|---|---|---|
| The main job | 2.54 s | 2.60 s |
| Tasks a second from one driver | 133,713 | 127,699 |
| Small puts a second | 257,049 | 192,016 |
| Actor calls a second | 153,832 | 164,030 |

## The runs

| Run | Commit | Result |
|---|---|---|
| The 334 cases of the scripts that were known at 9677b56d | 42edeb88 | 330 pass. L7, a drained actor's named group and both cases of shares do not. |
| 5,000 seeds of the simulator, from 73000000 | 42edeb88 | None fails. |
| The main job at 300 by 300 on 32 and 70 nodes, with and without a machine powered off, and at 500 by 500 on one | 42edeb88 | Right |
| The demo | 42edeb88 | Every byte right |
| CI | 9896d031 and f1c5f715 | Passed |
| CI | 3d72cf14 | One test failed, for a real loss: a process in the middle of `exec` passed for an exiting helper. |
| CI | 666cab98 | One test failed, since the new inventory could not parse a call that strace had split. |
