# Watching globals changed what a named run did

## How it showed

A file that a task dropped from a global was never flushed. A module whose class defined `__dict__` could not be imported.
Tasks that combined two flags, or whose module had `from sys import modules`, were not adopted.

Found by a black-box test of the fixes to resuming.

## The cause

The notes of what modules held were strong references. Taking them ran a class's own `__dict__`, and counted Python's caches.

## The fix

The notes have addresses, weak references and small plain values, and each comparison starts again from the modules.
Attributes are read through Python's own descriptors. The caches of enums and `sys.modules` are left out.

## The cost

Each comparison is slower. Each long string is hashed once, since its address alone missed a replacement. It misses a library's object without weak references that is freed and then replaced at the same address.

## The test

In `tests/fixed_issues`: `named_run_loses_what_a_task_wrote_to_a_replaced_global_file.py`,
`named_run_cannot_import_a_module_whose_class_defines_dict.py` and `combining_flags_keeps_a_run_from_resuming.py`.
