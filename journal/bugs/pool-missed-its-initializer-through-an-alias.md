# A pool's function missed what its initializer had filled

## How it showed

The initializer filled a global dict. A function that reached the dict through `rate_of = RATES.get`, another global or a default
argument saw it empty, and gave wrong answers.

Found by an independent tester of the clients.

## The cause

The initializer and the function are separate pickles, and a pool's process shared their globals only by name.

## The fix

The objects that the initializer and its arguments lead to travel with it in a list, and a script's function refers to them by their places
in that list (`_shared.py`). Arguments, including those of a `partial`, are still copies, as in the standard pool.

At first that missed an initializer that was a method, was decorated, or was given the object in `initargs`, which the same tester found.
A lambda or a local function, which the standard pool refuses, is still sent with its variables as they are. A lambda at the top of a script
at first was not, and missed the driver's later changes, which a tester of the fixes found.

Sharing an object without its parts made two copies of a part that another global named, so a key was not in its dict. A tester of the
fixes found that. The list now also has keys, members, slots, functions and the contents of the standard containers.

**Still open** is an object that the initializer reaches only through a class, or through an instance that a library or a reducer
pickles. To list those would mean pickling what a reducer leaves out on purpose, such as a lock, or running each reducer twice.
Such a part is also two objects if its holder is in `initargs` and another global names it, which it was not before this fix. That is
rarer than the wrong answers that the fix removes, so the fix stays (`--inside`).

Also open is `pool_item_undoes_the_initializer.py`. An item's class brings its own copies of its globals. Items are not linked as
functions are, because an item that is itself a shared object must arrive as the driver has it now. No fix has been built.

## The cost

A new pool walks those objects once. If there are any, pickling a function costs a call of Python for each object in it, and the pool keeps the driver's
objects alive.

## The test

`test_a_function_sees_what_the_initializer_filled_by_whichever_way_it_reaches_that` in `tests/libraries/test_multiprocessing_pool.py`.
`tests/known_issues/promise/pool_misses_what_was_filled_through_a_class.py` shows what is open.
