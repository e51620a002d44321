"""The parts of serialisation that are written in Python.

The extension encodes simple values, NumPy arrays and Arrow tables by itself, and calls this package for the rest. It
also lays out the buffers, writes the checksums and tracks the refs inside a value.

| Module | What it is for |
|---|---|
| `values` | Keeps what `pickle` would lose of an instance or an exception. |
| `definitions` | Sends a script's functions and classes by value, and keeps their copies right. |
| `repeatable` | Gives a task's result the same bytes in every run. |
| `pickling` | Pickles values and function definitions with cloudpickle, and holds the registered serializers. |
| `imports` | Unpickles values, and imports what they need, safely on several threads at once. |
| `tables` | Pickles the tables of pyarrow, Polars and pandas, so that a slice stores only its own rows. |
| `table_groups` | Joins a task's small tables, so that the extension exports them once. |
| `pandas_frames` | Splits a pandas frame into arrays, and assembles it again without copying. |
| `frames_as_tables` | Turns a partitioned pandas frame into an Arrow table of its raw arrays, and back. |
| `own_modules` | Tells the program's own modules from installed ones. |
"""
