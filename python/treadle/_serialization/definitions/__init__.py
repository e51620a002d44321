"""Sends a script's functions and classes by value, and keeps their copies right.

| Module | What it is for |
|---|---|
| `code` | Pickles code with its file's name, and a remote function's code with its source. |
| `classes` | Adds what cloudpickle leaves out of a class that travels by value. |
| `enums` | Does the same for an `Enum`, and makes its members as they were. |
| `class_hooks` | Undoes what `__init_subclass__` or a metaclass does a second time. |
| `class_copies`, `own_members` | Decide whose members a class has when a further copy of it is read. |
| `actors_members` | Keeps what an actor has changed in a class, and shows each running call its own members. |
| `running_calls` | Knows what each running call of an actor was submitted with. |
| `class_changes`, `class_updates` | Note what a submitter has changed in a class, and have that prevail in its tasks. |
| `early_members` | Gives a class its members before an instance that is inside it is built. |
| `missing_members` | Raises for a member, a table or a subclass that has not arrived. |
| `type_hints` | Pickles annotations, type parameters and aliases, which Python may not have evaluated yet. |
"""
