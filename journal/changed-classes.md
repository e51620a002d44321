# A task carries what has changed in its classes, and an unfinished class raises

## The problem

A worker has one class for all the copies that it reads, and the last copy decided its attributes. So a sweep of `Model.rate` went back to the first
rate whenever a task read a stored model. And a hook that could not be sent ahead of its instance was skipped in silence. b26e5de2 has both designs.

## Whose attributes count

| Option | Verdict |
|---|---|
| The copies that come with the call prevail. | b26e5de2 has this for an `Executor`. It fails a task whose only copy is a stored one, and a function's own copy may be the older. |
| A class for each copy. | `isinstance` and `==` would answer wrongly. Not built. |
| New workers at each change, [as for modules](module-editions.md). | A counter on a class would start a process for each task. Not built. |
| Pickle the function again. | It would lose what it has cached in its globals, and stored values would still be old. Not built. |
| **Each task has a table of the members that its submitter has changed.** | Chosen. |

At each submission the extension hashes the addresses in the dicts of the classes that have been sent. A change inside a member is found by a checksum when the class is next
pickled, since looking at every submission would cost as much as the member is large. Numbers and short strings ride in the table, and other members are put. A class that never changes
has no entry, and its pickle is as it was.

The sending thread's time, on a machine loaded to several times its cores. Each is the best of several rounds in one run:

| | b26e5de2 | Now |
|---|---|---|
| A plain task, after ten classes of twelve attributes have been sent | 2.8 µs | 4.5 µs |
| The same, with an assignment before each task, in one round | 3 µs | 170 µs |
| Pickling an instance of a script's frozen dataclass | 277 µs | 415 µs |

A named run adopts nothing that is submitted with such a table.

## What an unfinished class does

Before the first instance with hooks, each unfinished class is given a descriptor that raises for every member that it lacks. `early_members` then only decides between a right answer and an error.
Replacing that guess with a plain rule made 20 of its 30 working cases raise, so it stays. The error is raised again when the class is complete, in case a hook has caught it.

- `__new__` has no such descriptor. A singleton's names its instance, and all its work is in that instance's state.
- The descriptors are lifted while a subclass is made, since `ABCMeta` asks for each abstract method.
- A table that was begun before its class, holds an instance and is used by a hook cannot be complete in time. The sender sees that, and the reader raises.
- A copy's `__subclasses__` knows the sender's names. Sending the subclasses would fail tasks for one that they never use.
- `__init_subclass__` is lent copies of iterators and random generators, and the read fails if an original has moved all the same.

## What no system can do

**A container's `__setitem__`.** One call both stores and has other effects, and only its author could part them. Plain `pickle` calls it again: a dict that doubles its values
held 2, and was read as 4. Not calling it keeps the value, and a `__reduce__` asks for the call.

**A subclass of `set` that shows its members' order.** That order follows addresses. Three runs of plain Python gave three orders of the same 50 instances. A program that can record it has another
value in each run, so no rerun can stand in for the first, and the digest refuses it.

Sets of alike instances have an order that could be found, but that is the canonical labelling of a graph, which has no known polynomial bound. A ref that a task has made names another object in each run.
All these results get two copies, whatever `copies` says, and a typed error once both are gone.

## Measuring it again

```sh
pytest tests/serialization/test_changed_classes.py tests/serialization/test_early_members.py
```
