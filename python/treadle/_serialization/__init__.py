"""The parts of serialisation that are written in Python.

The extension encodes simple values, NumPy arrays and Arrow tables by itself, and calls this package for the rest. It
also lays out the buffers, writes the checksums and tracks the refs inside a value.

| Module | What it is for |
|---|---|
| `pickling` | Pickles values and function definitions with cloudpickle, and holds the registered serializers. |
| `sets` | Gives the members of a set an order that does not depend on addresses. |
| `canonical_order` | Numbers the vertices of a graph by its shape alone, for members that are alike. |
| `padding` | Zeroes the bytes of NumPy's records and long doubles that mean nothing. |
| `imports` | Unpickles values, and imports what they need, safely on several threads at once. |
| `tables` | Pickles the tables of pyarrow, Polars and pandas, so that a slice stores only its own rows. |
| `table_groups` | Joins a task's small tables, so that the extension exports them once. |
| `pandas_frames` | Splits a pandas frame into arrays, and assembles it again without copying. |
| `frames_as_tables` | Turns a partitioned pandas frame into an Arrow table of its raw arrays, and back. |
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
| `class_history` | Keeps a worker's history out of the classes in a result. |
| `twins` | Writes a worker's copies of one of the script's objects as one. |
| `type_hints` | Pickles annotations, type parameters and aliases, which Python may not have evaluated yet. |
| `instances` | Adds what the pickles of NumPy and of the standard library leave out of an instance. |
| `attributes`, `contents` | Read and restore an instance's attributes and items, past its class's own methods. |
| `own_modules` | Tells the program's own modules from installed ones. |
| `errors` | Pickles a task's exception, and builds the exception that `get` raises for any failed object. |
"""
