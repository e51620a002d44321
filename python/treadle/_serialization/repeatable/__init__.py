"""Gives a task's result the same bytes in every run.

| Module | What it is for |
|---|---|
| `sets` | Gives the members of a set an order that does not depend on addresses. |
| `canonical_order` | Numbers the vertices of a graph by its shape alone, for members that are alike. |
| `padding` | Zeroes the bytes of NumPy's records and long doubles that mean nothing. |
| `class_history` | Keeps a worker's history out of the classes in a result. |
| `twins` | Writes a worker's copies of one of the script's objects as one. |
| `rerun_notes` | Holds what an accepted result leaves for its task's later attempts. |
"""
