# A hook was skipped, or read an empty table, when several classes had constants

## How it showed

A set of a script's constants found nothing in a task, in silence, if the class's `__hash__` read a `defaultdict` or an `OrderedDict` that held the class,
or a plain dict that held a second class which named the first. Both came with the fix in early-members-failed-tasks-that-used-to-run.md.

Found by a black-box test of that fix, with generated scripts of two or three classes.

## The cause

Only an exact dict, set or list could be filled early. A container counted as begun only if it was around the instance's own class. Any other unfinished class was sent whole,
with its constants, and those were built before anything had been filled.

Generated scripts showed two more faults. If no member of a class had to wait, the dict of members that the pickler was inside was sent as it was, and was read as empty.
An exception with its own `__setstate__` was made by calling its class with the `args` of its base.

## The fix

A container is begun if it is around any unfinished class. A `defaultdict`, an `OrderedDict`, a `deque`, a `partial` and a plain subclass of `dict` or `list` are filled too.
Another unfinished class sends only its plain data and what the hooks may use. Each of these is filled as soon as it is read, the innermost first.
What an inherited hook uses is filled as well. The members are always copied. A constructor that would lack arguments is passed over.

These were left, and [now raise](../changed-classes.md): a hook that leads to an instance of its class, by way of a table and another class's methods too, or that reads a begun object with its own pickling, is skipped in silence.
An instance inside a table that its hook reads sees that table empty. A typed error was not built: the sender cannot tell whether the hook matters, and a program that only iterates over such a set,
or whose `__setstate__` only assigns, is right today. Hashing the sets again after the load was not tried. It would not mend a `frozenset` or a `__setstate__`.

## The cost

The members of every unfinished class that is reached are walked and may be written again, as references. Of 9,060 generated scripts, one that the last fix had mended fails as it is loaded,
as it does without early members. Over 400 that were wrong or failed are right. Of 15,060, none that is right without early members is wrong or fails.

## The test

`tests/serialization/test_early_members.py`. What was left has scripts named `hook_*` in `tests/fixed_issues`.
