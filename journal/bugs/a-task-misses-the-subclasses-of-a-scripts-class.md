# A task misses the subclasses of a script's class

## How it showed

`Rule.__subclasses__()` was empty in a task, so no rule was applied. It was right once the worker had read the subclass for another task.

Found by a black-box test of values.

## The cause

A class that travels by value is sent with its bases and members, and those do not lead to its subclasses. Ray's pickler does the same.

## The fix

A copy now [raises for a subclass that it lacks](../changed-classes.md). Sending every subclass would fail tasks for an unpicklable one that they never use. Sending them only if
the pickle's code names `__subclasses__` would miss a library that makes the call.

## The cost

None.

## The test

`tests/fixed_issues/subclasses_of_a_scripts_class_depend_on_the_worker.py`.
