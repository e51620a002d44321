# A pool takes a snapshot of its script

What this says of imported modules and of views is outdated by [pool-compares-modules](pool-compares-modules.md).

## The problem

Each chunk carried its function and a copy of that function's globals. A process merged those into its own by hashing both, and a walk of
the initializer's objects tried to keep aliases. Functions saw stale or unfilled globals, defaults were reset, and five fixes were undone,
mostly because two pickles cannot share an object.

## The rule

**A top-level function sees the script as it was at `Pool()`. A lambda or a later definition also sees what the driver has changed since,
except what the initializer has loaded.** What a lambda calls sees what the lambda does, so that one call never mixes two values.

## One pickle, or parcels

| Option | Outcome |
|---|---|
| One pickle of all top-level functions and the globals that they name | Not built. A module that one unrelated function names, and that a node lacks, would fail the whole pool, and every process would load every such global. |
| Every global, named or not | Not built. The list that a script is about to map over would be loaded once in each process. |
| **One pickle for each global, which refers to the objects of earlier ones by number** | Chosen. It keeps the aliases that one pickle would, a failure stays with its global, and a process loads only what its calls lead to. |

The numbers come from the pickler's `persistent_id`, which sees exactly what is sent. The earlier walk had to guess that. The same numbers let a
changed global, or a lambda's closure, refer to the process's own copy of anything that has not changed.

A function is pickled without its globals, or `main` would draw the whole script into its parcel. Methods such as `__init_subclass__` and
`__hash__` are the exception, because unpickling runs them before any later parcel is there.

A placeholder for each unpicklable *part* of a global was the first plan. It would have sent most of a notebook's shell or a database client before
it stopped, and left objects that half work. So a global is sent whole or not at all. Only a thread's lock is made anew, as a fork would give it.

An object that the script has imported by name from one of its own modules exists twice in a process, which imports that module anew. A
comparison with the standard pool showed an imported initializer filling the wrong one. The module's object is taken if it is as the driver's
was, because a default argument there may hold it. Otherwise the module is given the driver's. Sending all the globals of such modules was
rejected: it would split their sentinels, and replace paths that belong to each node.

## When the driver and the initializer have both changed a global

| The initializer | The driver | A lambda sees |
|---|---|---|
| only read it | changed or rebound it | the driver's |
| assigned it | anything | the initializer's |
| filled it in place | changed it in place, or bound an equal object | the initializer's |
| filled it in place | bound another, unequal object | the driver's |

What the initializer did is found once, by comparing before with after, and from its code for an assignment of the same value. The last row keeps
a cache that the initializer happened to fill from hiding a new object. A process's later changes are never looked at.

## The cost

Three runs of each in turn, with four processes, on a machine that was loaded to twice its cores.

| | 0.1.0 | Snapshot |
|---|---|---|
| A chunk of one item | 0.09 to 0.22 ms | 0.18 to 0.65 ms |
| `apply`, of a function | 1.5 to 1.8 ms | 1.4 to 3.3 ms |
| `apply`, of a lambda | 1.4 to 2.1 ms | 2.7 to 7.4 ms |
| `Pool()`, if functions name 200,000 dicts and an array of 200 MB | 0.05 to 0.18 s | 1.1 to 1.8 s |
| A second `map` of 16 chunks that use those dicts | 507 to 628 ms | 4 to 18 ms |
| A `map` of 16 chunks that use that array | 1.9 to 2.1 s | 0.11 to 0.17 s |

`Pool()` pays for each global that any top-level function names, even if no call uses it.

## What still differs from a fork

- A process that replaces another gets the first snapshot. The standard pool forks again, at a moment that the program cannot know.
- Of the driver's other changes to an imported module, [only the script's assignments](bugs/pool-missed-what-no-function-names.md) are sent.
- A NumPy view is a copy, as in any pickle, so it does not see an initializer fill its base.
- An array of 1 MiB or more is shared, and so is read-only.
- Binding a name to the very object that it has, as `count = 0` may, is no change.

`Executor` and the backend for joblib keep nothing between calls. Each call is one pickle of the driver's present values, so they need no snapshot.
