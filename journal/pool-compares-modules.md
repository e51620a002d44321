# A pool compares its modules, and does not copy them

## The problem

At b26e5de2 a *mirror* gave each process the driver's variables for the program's own modules. It copied half of a process: a module's flag, but not
the library's state behind it, and a table of hashes, but not the hash seed. So it gave answers that neither `fork` nor `spawn` gives. Its guesses about
set-ups, hashes and lazy connections had grown to 640 lines, and five lines of the known issues were still wrong answers.

## The options

| Option | Outcome |
|---|---|
| More cases in the mirror | Each of five passes had added some, and made new bugs. b26e5de2 holds it. |
| True `spawn`, which runs the script again | Not built. It breaks notebooks, and each script with no main guard. |
| Import afresh with no check, as Ray does | Not built. It drops `config.RATE = 2` in silence. |
| Import afresh, and raise only where a differing variable is used | Not built. A library may hold the object, and `getattr` with a default or `is None` raises nothing. |
| **Import afresh, compare, and raise** | Chosen. A wrong comparison can only refuse, unless it calls unequal things equal. |

## What the comparison had to get right

- **Pickles cannot be compared.** They differ by the order of sets, by folders and by which strings are one object. A class's own `__getstate__` may also hide
  what has changed. So a walk of its own sums up each variable, with the objects that variables share.
- **What cannot be looked into differs.** A first patch compared such values by their class. A `multiprocessing.Value` then passed, and its writes vanished.
  So would a database in memory that the driver had filled. The price is that a connection made at import needs `fresh_imports`.
- **A module's object travels by name,** or a sentinel splits. But the cure `config.ARGS = args` makes the initializer's own argument look like a module's
  object, whose name means `None` in a process. So the processes report what differs, and if the snapshot has named any of it, the pool starts them again with copies.
- **Equal after the initializer is not enough.** If the driver and the initializer both append 5, a fork has `[5, 5]`, and a fresh import has the driver's `[5]`.
  Running the initializer twice would settle it, but repeats its effects. So a differing variable is hidden while the initializer runs: it may be assigned, but not read.
- **Under pytest, importing every module of the driver's was wrong.** Each process imported all the collected tests, and over 300 variables differed. Most
  were remote functions, which keep what they have sent, and now count by their code and options. A runner's process now imports only what its calls need, as under `spawn`.

## The script's side

| Case | Before | Now |
|---|---|---|
| `type(x) is C`, for a global that was not sent | False | The name is unbound, and its `NameError` becomes `SerializationError`. Where `globals()` or a builtin would hide that, the stand-in stays. |
| A view that no pickle keeps | A copy, in silence | It and its base are read-only. Rebuilding views of objects had broken on cycles. |
| A global `True`, or a cached `None`, of a function that sets up a library | The set-up was skipped | Using it raises. |
| Any other record of such a set-up | Skipped | Still skipped. Refusing those would refuse `if MODEL is None:` and every cache whose function logs. |
| The driver's change to an installed module | Missing | Missing, as under `spawn`: `tests/fixed_issues/pool_misses_a_change_to_an_installed_module.py` runs both. |

The rows on set-ups have since been replaced, and the top level is run again: see [pool-set-ups.md](pool-set-ups.md).

## What the comparison first took for equal

A module that was loaded by its path, a table named like `__registry__`, a class that `types` or `abc` had made, and the items of a dict with its own `__reduce__`
were not looked into. Under pytest, a module that a call imported was compared after that call, so a call that repeated the driver's change hid it.
So were docstrings, data that an installed module also holds, and the attributes that an installed class leaves out of its pickle. Those attributes are now
compared whole, but for four that pandas derives as a frame is read. A module's logger is given the driver's level, since refusing that would refuse
`basicConfig` in `main`.

## The cost

Of the 17 scripts of earlier bugs in pools, five run unchanged and twelve are refused. The advice in the error makes nine of those give the fork's answer.
The other three test only the refusal.

Two runs of each in turn, with four processes, on 32 cores under a load of about 100. Each figure is `Pool()` and a first `map`.

| The program's module | Mirror | Comparison |
|---|---|---|
| Two lines | 0.14 to 0.84 s | 0.19 to 0.45 s |
| 200,000 dicts and an array of 200 MB, made at import | 4.7 to 7.7 s | 5.3 to 9.0 s |
