# Filling a class early failed tasks that used to run

## How it showed

A task failed as it was loaded if a method used a constant of its own class, and the class had a `__getattr__` that looks in a field, a `__new__` with arguments,
instances that are each other's keys, or a `__hash__` that calls a helper which names the class. A `__setstate__` found a dict empty, in silence, if that dict held the class. A `put` took seconds if many methods used one large table.

Found by a black-box test of the fix in an-instance-was-built-before-its-class.md.

## The cause

The constant was now built with the class's hooks, which plain pickle calls on an empty instance. The helper, like a closure's cell or another class that
had led the pickler there, was still empty. The table was walked once for each method.

## The fix

Inside its class, an instance is made without a `__new__` that lacks arguments, and its attributes are assigned without asking it for `__setstate__`.
If it has its own `__hash__`, its numbers, strings and tuples of those are assigned as it is made. The pickler follows unfinished functions and cells
as it does classes, and the state of each one that an early member uses goes first. What a value leads to is found once.

The order of the pickler's memo shows which containers it is inside. Such a dict, set or plain object is filled first too. A list would get its items twice,
so it has them only until the class has been read. A member that uses any other such container comes late, as it used to.

**Still open**: those late hooks are skipped, like one that uses a constant of its class. Instances that are each other's keys and hash by
anything else fail to load, as with plain pickle.

## The cost

Each function and cell that travels by value takes one more object while it is pickled. The memo is copied once for each class with an instance inside it.

## The test

`tests/serialization/test_early_members.py`. What is open is expected to fail there.
