# Reuse picklers, and pickle a script's class once

## The problem

In an Arrow group-by, 42% of a worker's time went to cloudpickle. Tables now have [encodings of their own](tables.md).
This entry is about every other value that is not a scalar, an array or a plain container of scalars, of which one task
may return thousands.

## The options

These are microseconds to pickle one value in a loop, with no runtime involved.

| Value | `cloudpickle.dumps` | A reused pickler of ours | `pickle.dumps` |
|---|---|---|---|
| A date | 5.3 | 2.9 | 1.6 |
| A dict of a `Decimal` and a `UUID` | 9.4 | 5.4 | 3.3 |
| 20 instances of an importable class | 65 | 30 | 19 |
| A key and an array | 11.9 | 7.4 | 5.3 |
| A dataclass of the script | 100 | 87 | 2.3, which no worker could read |

cloudpickle makes a pickler and a file for each value, looks each object's type up in a `ChainMap`, and takes several
calls to decide that a class is importable. Our pickler (b0c53a7) is reused, has a plain dict, and decides the common
case first. Apart from tables, its pickles are the same bytes as cloudpickle's.

Plain `pickle` is faster still, but it writes a script's class by name and raises nothing, so it cannot be tried first.
It is used only for values that the extension has seen to hold nothing but built-in containers and scalars.

Reusing the pickler did little for the last row, because each value carries 3 KB of its class's definition, so that it
can be read alone.

| Option | Verdict |
|---|---|
| Pickle the class apart, and embed those bytes in each value. | Not built. An object that the class and an instance share, such as a sentinel, would arrive as two. |
| Let a reader skip a definition that it has seen. | Not built. Reading a value resets its class's attributes, so a result would depend on what its worker had run before. |
| **Pickle the class once, and start each value's pickle with those bytes and the pickler's memo** (feb6c79). | It is an ordinary pickle, in which shared objects stay shared. Readers do not change, and so gain nothing. |

## The choice

We reuse our own pickler, and pickle a script's class once. The second is done only among the items of a list or a tuple
that a task returns as several results, where no code of the task can change the class in between.

`python bench/pickling.py` gives a worker's CPU time for each of 2,000 returns, in microseconds. These are ranges of
three runs on a busy machine.

| Value | To return, at 2f282e7 | To return, now | To receive, in both |
|---|---|---|---|
| A date | 9.8 to 10.1 | 4.6 to 7.0 | 1.2 to 2.1 |
| A dict of a `Decimal` and a `UUID` | 17 | 12 to 13 | 3.8 to 6.7 |
| 20 instances of an importable class | 119 to 124 | 80 to 85 | 55 to 70 |
| A key and an array | 14 to 24 | 18 to 19 | 4.8 to 9.2 |
| A dataclass of the script | 119 to 169 | 14 to 15 | 52 to 84 |

A script's class is still costly to receive. A class in a module that the workers can import is not.

## Wrong guesses

None was recorded, but the reused pickler did not help every kind of value. It did little for a class that is defined in
the script, and the last table shows no clear gain for a key and an array.

## Measuring it again

```sh
python bench/pickling.py
```
