# An instance was built before its class

## How it showed

A dict keyed by a script's frozen dataclass found nothing in a task, if a method of that class used the dict. A constant
that a method used was built without `__setstate__`, or failed the task if it was a named tuple. Found by a test of
values as a user sends them.

## The cause

A class that travels by value is made empty, and is filled after all its members and their globals have been read.

## The fix

The pickler knows which classes it is in the middle of. Before the first instance of one, it writes the members that
lead to no instance, and a reader to which the class is new sets those at once (`early_members.py`).

Writing all the remaining members there was considered and not built: each method that uses the constant would nest one
level deeper, and write the constant again. A hook that itself leads to an instance, or names a member
that does, [now raises](../changed-classes.md). A function is pickled together with its globals, so it cannot go first.

## The cost

Such a class's members are walked once more whenever it is pickled, and a result takes two more calls for each
instance. Neither was measured. It made some tasks fail: see early-members-failed-tasks-that-used-to-run.md.

## The test

`tests/serialization/test_early_members.py`, and in `tests/fixed_issues`,
`table_keyed_by_a_scripts_dataclass_finds_nothing_in_a_task.py` and `constant_of_a_scripts_class_is_built_before_its_class.py`.
