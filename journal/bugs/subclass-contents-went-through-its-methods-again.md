# A subclass's contents went through its methods a second time

## How it showed

A `dict` subclass that evicts beyond `self.limit` was sent with five items and arrived with two. A subclass of `DataFrame` lost its attributes.

Found by a black-box test of values. Reading then showed the same for lists, sets, counters, slots, and numbers with a `__new__`.

## The cause

Pickle hands the contents to the subclass's constructor, `__setitem__`, `extend` or `__setattr__`, before it sets the attributes. A library's pickle knows nothing of a subclass's attributes.

## The fix

The contents are read and restored through the builtin base. The program's subclass of a library's class also sends the attributes that the library's code never names. A class that defines its own `__reduce__`, or whose library filters its `__dict__`, is obeyed.

A black-box test of this fix found broken identity dicts, children without a parent, and a driver's logger with a worker's attributes. The container's methods now run first if an item defines its own pickling, or if a mapping hides integer keys. An object that a library's function finds in the reader keeps its attributes.

## The cost

Such a container is filled in Python. Side effects of its `__setitem__` no longer happen in the reader, except in those cases or if some of its state was left out. Running it always would change an item, or a registry that a pool has copied, a second time.

## The test

`tests/serialization/test_generated_values.py`: the tests of containers, of immutable values and of a library's subclasses.

In `tests/fixed_issues`: `get_resets_the_drivers_own_logger.py`, `container_loses_what_its_own_methods_rebuild.py`.
