# A function's id includes a digest of its pickle

## The problem

A worker unpickles a function once, and caches it by its id. A function kept its id when it was pickled again with other
globals. So identical calls returned 1 or 2, depending on which version their worker had seen first.
[Running unusual programs on both Treadle and Ray](runs/against-ray.md) found this.

## The options

| Option | Result |
|---|---|
| A fresh id each time that a function is pickled | A function that is passed to 10,000 tasks would be defined 10,000 times, and would lose whatever it caches in its globals. Not built. |
| Only a digest of the pickle | In a recursion whose globals change, every level may get a new id. Not built. |
| The digest, but a task that submits its own function keeps its id (ffef376) | 1,500 hops of a mutual recursion took 9.4 s and 1.7 GB. |
| **The same, also if it submits that function through others** (2fc68d6) | They take 1.0 s and 43 MB. |

Those two figures are single runs.

## The choice

A function's id includes the digest of its pickle. The exception is that a task which submits its own function, directly
or through other functions, keeps that function's id.

## Wrong guesses

We first forgot the case of recursion through other functions, which is the third row above.

## Measuring it again

The program that was timed is not in the repository. The tests of tasks cover the behaviour:

```sh
pytest -k "test_tasks or test_nested_tasks"
```
