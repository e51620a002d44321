# `Pool` runs on actors, although tasks are faster

## The problem

`util.multiprocessing.Pool` replaces the standard library's pool. Ray builds it on actors, and deals the chunks out to
them in turn. Treadle's tasks are cheap and balance their own load, so tasks might have been the better base.

## The options

`bench/pool.py` has all of them. These are the median seconds of five alternating runs with 8 processes, at f1e1f4c, on
a 32-core machine that had other work. The build was the `quick` profile.

| Workload | Actors and one queue | Tasks | Actors in turn | Standard library |
|---|---|---|---|---|
| 200,000 empty calls in 32 chunks | 0.021 | 0.008 | 0.008 | 0.013 |
| 5,000 empty calls, one to a chunk | 0.235 | 0.028 | 0.028 | 0.233 |
| 400 calls of 2 ms | 0.114 | 0.116 | 0.118 | 0.113 |
| 64 calls of 0 to 0.2 s | 0.412 | 0.329 | 0.455 | 0.325 |

The two rivals are only loops in the benchmark. They have no callbacks and do not catch each call's exception, so their
figures are a lower bound.

- **Tasks** are the fastest. But a pool promises things about its processes: at most `processes` run at once, each has
  run the `initializer` before the constructor returns, state in globals lasts, and `maxtasksperchild` replaces them.
  Tasks share their workers with the rest of the job, and keep none of those promises. A limit on running tasks would
  also need the same queue in the caller, which is what costs the 40 µs for each chunk.
- **Actors in turn** are as cheap as tasks, but one slow chunk holds up every later chunk that was dealt to its actor.
  A dead actor fails its whole share.
- **Actors and one queue** keep the chunks in the caller, and send each actor two at a time.

## The choice

The pool uses actors and one queue. It costs as much for each chunk as the standard library's pool does, which does not
show once a chunk takes 2 ms. A program that wants the speed of tasks has `treadle.Executor` and `remote`.

## Wrong guesses

The first version sent each call as a pair of arguments and keywords, so that one loop served every method. Making those
pairs took the first workload from 0.021 s to 0.174 s.

## Measuring it again

```sh
.venv/bin/python bench/pool.py 8
```
