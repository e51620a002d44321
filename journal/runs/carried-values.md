# Log: what a function, a value and a Dask graph carry with them

A tester who had written none of it ran about 130 small programs on real processes, starting from 9c3875a1, and compared most with
0.1.0. The machine's load was 50 to 190 on 32 cores, so only large differences in time mean anything.

## What broke

| What | Kind | In 0.1.0 |
|---|---|---|
| [A function saw another's refs in a class](../bugs/function-saw-another-functions-refs.md) | Wrong answer, or an error | Right |
| [Several results with one class were corrupt, and two values were refused](../bugs/added-state-broke-working-values.md) | Lost data, and errors | Right |
| [A printed masked array was not recomputed](../bugs/masked-array-was-not-recomputed.md) | Lost data | Right |
| [Warning filters broke scikit-learn in Dask](../bugs/dask-warning-filters-broke-scikit-learn.md) | Error | Right |
| [An actor's death lost a large exception](../bugs/actor-lost-its-arguments-large-exception.md) | Lost data | Trimmed |
| [Parking walked a whole model](../bugs/parking-walked-a-whole-model.md) | 2.0 s a turn | 0.9 s |
| [A cache lost its items](../bugs/cache-arrived-without-its-items.md) | Wrong answer | The same |
| [An exception lost its `__cause__`](../bugs/exception-lost-its-cause.md) | Lost detail | The same |

All are fixed.

## What held

- Captured refs in timers, futures, views, frames, generators, returned lists and subtasks that outlive their function, and after 300 evictions.
- Exceptions of 9 MiB through retries, streams, dynamic and several returns, borrowers, async actors, `await`, a pool, cancellation,
  and a killed worker, actor or node. After a worker was killed, its exception was freed in 28 s, as was a ref that it had returned.
- Of 22 kinds of result whose only copy was destroyed, all are now recomputed. 0.1.0 lost six, among them generators' items with a subtask's class.
- No Dask graph deadlocked: nested graphs, a fold with a straggler, a rechunk, an SVD, and shuffles with retries.
- Ordinary frames pass between Polars 1.31 and 2.2 both ways, and from pandas 2.3 to 3.1.

## What was left as it was

- While Dask's unread chunks wait for one slow task, no new input is read. Two such graphs took 4.5 and 4.7 s, against 3.0 s. That is the price of bounded memory.
- A loop that makes a function for each call, and each time gives one class a new ref, takes 6 to 24 ms a call, against 1.4 ms. Each call searches about 450 cached functions.
- Some mixes that worked are refused with a typed error: `Int128`, and an `Enum` from Polars 1.31 to 2.2, and an index or a frame with a `MultiIndex`
  from pandas 3.1 to 2.3, which could never read its plain frames. A `Decimal` column of Polars 2.2 prints differently in 1.31, as it did before, and we did not find out how.
- An attribute that cannot be pickled, and that its constructor does not make, has a `Counter`'s subclass refused. It used to be dropped in silence.
- The result with a script's sentinel is still not recomputed. Giving every function its own members back would cure it, but two functions
  that are sent with one class would then stop sharing its counter.

## The time to pickle a result

`bench/pickling.py` varied twofold between runs at this load. These are microseconds of CPU time in `pickle_parts`, the best of 60 rounds
in each of three alternating runs.

| Value | 0.1.0 | Before | After |
|---|---|---|---|
| A set | 11.9 | 13.9 | 13.8 |
| A date | 6.5 | 6.9 | 6.9 |
| A key and an array | 15.9 | 17.3 | 17.4 |
| 20 instances of an importable class | 119 | 154 | 98 |
| 20 NumPy scalars | 106 | 120 | 94 |
| A dataclass of the script | 231 | 267 | 272 |

A class whose instances need nothing special is now judged once for each value. A profile of the dataclass showed nothing cheap to remove.

## The tests that had been changed

| Test | Verdict |
|---|---|
| Four tests of trimming in `test_task_errors.py`, and the one in `test_small_memory.py` | Contradicted by the rule, and rightly replaced. |
| `test_each_pickle_is_what_a_new_pickler_writes_whatever_came_before` | As strict about history. Code and unions now differ from cloudpickle's on purpose. |
| `test_a_write_that_ignores_the_read_only_flag_...` | As strict, and now checks that the write happened. |
| `test_another_process_with_another_history_...` | As strict for results, whose bytes are the ones that must repeat. |
| The finalizer in `test_reentrancy.py` | Its trigger is gone, and a collection between tasks rightly replaces it. |
| `assert_same` in `test_dask_parts.py` | As strict: Arrow columns are compared by dtype and by each row's `repr`, now with the index. |
| `test_joining.py`, `test_deploy.py` and the generated frames | Only cases were added, or placeholders renamed. |
