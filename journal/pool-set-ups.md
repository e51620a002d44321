# A pool runs the top level's set-ups again, and refuses a record without its set-up

## The problem

A process had the script's globals as under `fork`, and libraries as under `spawn` but without the top level. So it lacked a setting that both
standard pools have. And a copied list that said "set up" made it skip the set-up. 6351fa91 knew only `True` and a cached `None` as such records.

## The options

None of the losing ones was built, so they have no numbers.

| Option | Outcome |
|---|---|
| Fork the driver | Exact, but only on its machine, and a forked process cannot use the cluster. |
| Compare installed modules | A cache, such as `re`'s, cannot be told from a setting. What `csv` and `locale` keep is in C. |
| Carry a list of known settings | It mends those only. [An attempt](bugs/pool-missed-a-librarys-settings.md) was undone. |
| Refuse a top level that calls a library | It refuses `logging.basicConfig()`. |
| Run the whole script again | A top level that empties its output folder would delete results as a process is replaced. |
| Reset a record, so that the set-up runs again | It changes the answer where the record is also data. |
| **Run the set-ups again with effects held back, and refuse a changed record** | Chosen. |

Both halves ask whether code may change a library. The answer is yes unless the library is a known one and the code names none of its settings.
A wrong yes costs a rerun or an error.

## What failed on the way

Of 24 small programs that were tried on the first version, these went wrong.

- It ran every statement up to the last set-up. An audit hook holds back Python's writes, but PyArrow rewrote a file from C++. Now a statement
  runs only if it may set up a library or makes something that one uses.
- `getattr(csv, ...)`, a module in a list, and a library's dict that was imported by name passed for harmless. A module that is used as a value
  now counts as changed.
- The top level overwrote the driver's later environment, changed folder twice, and was refused for a log with `filemode="w"`.
- A library that keeps a script's class has another than the calls, which get the driver's copy. Such a class is found by what survives a collection.

## An extension's effects

The audit hook let Polars, DuckDB and HDF5 write their files again from each process. Running nothing again would lose the settings, and refusing
every statement that uses an extension would refuse `pl.read_parquet`. So each process first forks, and the child runs the statements under a seccomp
filter that kills it at a write, a connection or a new program. A library cannot hide that, as it can an error from Landlock or a read-only mount.
Only statements that pass are run in the process itself. The price is that they run twice there.

## The cost

`Pool(4)` and a first `map`, in a guarded script that calls `logging.basicConfig()`. Three pools each, on 32 cores under a load of about 200.

| The script | Before | Now |
|---|---|---|
| Imports little | 0.21 to 0.96 s | 0.47 to 0.77 s |
| Imports pandas, which no call uses | 0.24 to 0.71 s | 0.92 to 1.8 s |

## What stays as under `spawn`

A setting that is made under the guard is not in a process: `tests/fixed_issues/pool_misses_a_change_to_an_installed_module.py` runs both pools.
A notebook or a script with no guard cannot be run again, by `spawn` either, so all of it counts as being under the guard.
Ray 2.61.0 was run once on such a script, which sets `decimal`'s precision to 3. Its pool gave 28 digits.
