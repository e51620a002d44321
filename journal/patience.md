# Let a job sit out errors that are not final

## The problem

A waiter is promised an answer within 30 s, so a rerun of over 20 s gives it an error that is not final. A plain script has no loop
round its `get`. Losing two machines of 30 therefore ended one, although everything could be computed again. Nobody can put that loop
inside Dask or a pool either.

## The options

Only the last of each table was built.

| Where to wait | Why not |
|---|---|
| A loop in Python round `get` and `wait` | It misses futures, `as_completed`, streams and Dask, which read a completion queue. A transient error early in a list would hide a final one behind it. |
| Treat the record as pending in `objects` | Tasks, borrowers and `why` need to know that it is blocked, and a read can fail while its record looks readable. |
| **One question, `Context::sits_out`, wherever a loss is handed to a waiter** | Chosen. Nothing else in the owner behaves differently. |

| Whose clock | Why not |
|---|---|
| Each call's | A future would wait twice, in its queue and in its `get`. A loop of short `wait`s would never run out. |
| The process's | Under steady churn something is always lost, so a healthy job would run out. |
| **The lost record's** | Chosen. A million dependants of one object share one entry. |

## The choice

A transient error about an object is held back until that object has been giving such errors for `patience` seconds, with no gap of 30 s.

A `get` that sits one out begins again at the next tick, and takes over its overdue read. A `wait` looks again at each tick. A completion
queue keeps watching, and the watched records are reviewed in turn, since nothing fires when patience runs out. A waiting task lends its slot,
which the rerun may need.

## The cost

None without patience: the question is asked only of a failure. An error that takes a read of 25 s to find is noticed only by such a read, so it may
be raised up to that much after the patience has run out.

With patience, the script that lost two machines gave the right answer 36 s after the loss. None of 2,500 seeds with patient jobs failed.

## Wrong guesses

- We took every transient error for a nuisance. Daft's adapter uses one to replace a silent worker, and would have waited out the whole patience
  for a machine that had vanished. It now looks at the call's state itself.
- A `get` that began again at each tick while its process had no node would have queued four reads a second for that node's return.
