# A rerun is told its classes' ids, and a result has its function's copy of each class

## The problem

A rerun counts only if it gives the same bytes, and a class that travels by value put two things from the worker's history
into them. Its [id](bugs/class-that-was-sent-is-not-recomputed.md) came from whichever task first sent it. Its
[members](bugs/result-with-two-script-classes-was-not-recomputed.md) were those of the last copy that the worker had read,
and a pickle records what they share with other classes. Either lost a result for good once its copies were gone.

## The options

For the id:

| Option | Verdict |
|---|---|
| A digest of the class's content | Two calls of one factory would give one class, so `isinstance` and `==` would answer wrongly with no fault. Not built. |
| Leave the ids out of the digest. | A reader would have one class before a rerun and another after it, and the bytes would not be the saved ones. Not built. |
| Derive it from the subtask's place in its parent. | It adds bytes to every nested task, needs the order of submissions to repeat, and misses a class that an earlier task has named. Not built. |
| **The owner keeps the ids that the accepted run wrote, and a rerun writes those.** | Chosen. The digest still checks the content, so an id is only ever given to the same class. |

For the members:

| Option | Verdict |
|---|---|
| Put the function's members back before each task. | Built twice, and [gave wrong answers](bugs/class-attributes-were-reset-between-tasks.md). |
| Put them back only if their content is the same. | A module's alias of a class's list would silently stop being that list. Not built. |
| Pickle each class apart. | A reader's two classes would stop sharing a global. Not built. |
| **Write the function's members in the result, if their content is the same, and change nothing in the worker.** | Chosen. |

## The choice

A result that has a class which did not come with its function carries a *note*, outside its bytes. If the owner accepts
the result, it adds the note to the task's arguments, so lineage, inheritance and their budgets need know nothing of it. A
rerun writes the noted ids in the order in which it meets its own classes. That costs about 100 bytes for each such task.

A worker remembers the members that each class had when the function was loaded. If an earlier task has replaced them, both
sets are pickled, and the function's are used if the two pickles are equal. That is what a new worker would write.

If the result itself holds an object of the present members, such as a sentinel, it is [written as its twin](bugs/result-with-a-sentinel-was-not-recomputed.md).

## Wrong guesses

We first counted strings among the objects that a result shares with the present members. Nearly every result has
`"__main__"`, so the function's members were hardly ever used, although the two reproducers passed.

## Measuring it again

```sh
pytest tests/faults/test_repeatable_results.py
```
