# A `Pool` resets a function's mutable default argument for each chunk

## How it showed

A script's function counted its calls in a default argument. In a pool of one process it counted 1, 1, 1, and not 1, 2, 3.

Found by an independent tester of the clients.

## The cause

A script's function travels by value, and each chunk unpickles it again. A process keeps the function's globals, but not its defaults
or its attributes.

## The fix

A function is part of [the snapshot](../pool-snapshot.md), so a process unpickles it once.

Earlier, in 4d828303, a new copy took the defaults of the last. A default that was also a global, such as a sentinel, then differed from
that global from the second chunk on, and a dataclass with a `default_factory` got wrong values. That is worse, so it was undone.

## The cost

That of the snapshot.

## The test

The programs "state of functions" and "a notebook" in `tests/libraries/test_pool_globals.py`.
