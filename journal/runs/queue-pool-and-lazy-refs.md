# The queue, the pool, a wide call's refs and the test harness, by a tester

A tester who had written none of them read and tried these at 90be08f0, against 0.1.0, on a machine that was loaded to three times its cores.

## Queue

| Tried | Outcome |
|---|---|
| A consumer task that never ends, fed values or refs | [It filled the store](../bugs/endless-queue-reader-filled-the-store.md), which 0.1.0 did not. Fixed. |
| The rerun of a gone worker's reader | [It held others' items for ever](../bugs/orphaned-rerun-held-a-queues-items.md), where 0.1.0 failed at once. Fixed. |
| A reader killed for memory, whose second run does not ask | [Its items were lost](../bugs/memory-killed-reader-consumed-its-items.md). Fixed. |
| A child that outlives an attempt which raised | [It took the retry's items](../bugs/leftover-child-took-its-retrys-items.md). Fixed. |
| After those fixes, three runs of 2,400 items through a queue of 50, with three producers and 13 readers that crash at random: flat, nested, timed and generators | No item was missing or doubled, and no log was left. |

A `get` in a task took 1.0 to 1.4 ms, and 1.3 to 2.4 ms with `retry_exceptions`, which now asks the owner each time. With 0.1.0 both took 0.9 to 1.6 ms.

Found by reading, and left: the items that a retry never asks for come back up to a second late, and a log keeps alive an actor whose handle is an item.

## Pool

Twenty-one small programs were compared with a fork, and ten agreed. [Five kinds of difference are fixed](../bugs/pool-missed-what-no-function-names.md).
Two silent ones are in the known issues: a module's own changes, and NumPy's views. Restoring views was not tried, because pandas shares memory between
columns that must not see each other's writes. A global that could not be sent also fails an `isinstance` without raising.

These raise, as in 0.1.0: `df.query("a > @LIMIT")` and `get_type_hints`, for a global that no function names; a write to an array of 1 MiB or more;
and a global that is nested 5,000 deep.

## A wide call's refs

Some sixty uses were compared with a real list, on Python 3.11 and 3.15, with refs from functions and from methods. `match`, NumPy, pandas, Dask, `ActorPool`,
`as_completed`, `asyncio.gather`, pools, queues and captures agreed. So did four threads on one iterator, with finalizers that turn the sequence into a list
meanwhile. A fork and a shutdown did no harm. [Rebuilding it through its type broke](../bugs/sequence-of-refs-could-not-be-rebuilt.md), and is fixed.

What a proxy cannot do remains: `operator.iadd` leaves its left list unchanged, `json.dumps` hands the whole sequence to its `default`, `heapq` refuses it,
and two looks give refs that are equal but not identical. A sequence that is given its own iterator as an item is never collected.

The unsafe code is sound. The module declares that it needs the GIL, a ref is not tracked by the collector, so making one runs no Python code, and no
borrow of a cell lasts across a call that could.

## The tests that were changed

| Change | Verdict |
|---|---|
| A retry, a rerun, a generator's repetition and a reader killed for memory must have their items, not an error | The rule contradicts the old tests. The new ones are as strict. |
| An attempt with no items may win, and the item must come back | Rightly replaced. |
| The tests of fingerprints and `AmbiguousPutError` | Contradicted, and gone with their code. |
| A top-level function sees the snapshot, and a lambda the change | Rightly replaced. |
| A fleet's reserved ports | Nothing is weaker. Only nodes outside a namespace take them, and never from two threads. |
| A known issue's script that breaks now fails its test | Stricter: it was skipped. |
| The stages of CI run side by side | Each stage has the markers and paths that it had, and `--keep-going` still exits with an error. The timed attacks now share the machine, which can only fail them. |
