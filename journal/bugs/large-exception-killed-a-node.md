# A large exception got a node killed

## How it showed

A task on a large node raised an exception with an attribute of 512 MiB. The kernel killed the driver's small node, which
only passed it on.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

An exception travels in one message, which no node can refuse or spill.

## The fix

An exception that is larger than both 8 MiB and a sixteenth of the smallest node's store has each part of over 1 MiB
replaced by a note, and its traceback says so. It keeps its class and its other parts.

The first version lost the class of an `ExceptionGroup`, and of an exception with many parts of under 1 MiB. A group's
members are now reduced one by one, and an exception that is still too large loses each part of over 1 KiB. If it has
too many parts even then, it keeps only the first and the last ones.

A class's own `__str__` or `__repr__` may need a part that was replaced, and would then raise or mislead. So their texts
are sent too, and if the class no longer gives them, the cause is an instance of a subclass of the same name that does.

All that trimming has since been deleted, because [the exception is now stored](large-exception-lost-its-parts.md).

## The cost

The reader of such an exception did not get its bulky parts.

## The test

`test_an_exception_that_is_larger_than_a_node_is_whole_for_the_readers_that_have_room` in `tests/faults/test_small_memory.py`.
