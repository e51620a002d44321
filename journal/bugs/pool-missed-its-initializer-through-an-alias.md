# A pool's function missed what its initializer had filled

## How it showed

The initializer filled a global dict. A function that reached the dict through `rate_of = RATES.get`, another global or a default
argument saw it empty, and gave wrong answers.

Found by an independent tester of the clients.

## The cause

The initializer and the function are separate pickles, and a pool's process shared their globals only by name.

## The fix

The objects that the initializer's globals lead to travel with it in a list, and a script's function refers to them by their places
in that list (`_shared.py`). Arguments, including those of a `partial`, are still copies, as in the standard pool.

That missed an object that the initializer reaches only through a class, or through an instance that a library or a reducer
pickles. To list those would mean pickling what a reducer leaves out on purpose, such as a lock, or running each reducer twice.

It also missed an object that the initializer gets as an argument or as `self`. b34df124 shared those too. But the walk cannot find every
part of an object, so a part that another global named became a second object, and a key was no longer in its dict. That hit programs
whose initializer changed nothing. 20563045 and 5a9d796e repaired some cases, a tester of the fixes found more, and all three were undone.

All of this has given way to [a snapshot](../pool-snapshot.md), whose objects are listed by the pickler itself.

## The cost

If the initializer uses such objects, pickling a function costs a call of Python for each object in it, and the pool keeps the driver's
objects alive.

## The test

`test_a_function_sees_what_the_initializer_filled_by_whichever_way_it_reaches_that` in `tests/libraries/test_multiprocessing_pool.py`.
The program "initializers" in `tests/libraries/test_pool_globals.py` has the cases that were missed.
