# A deterministic result was pickled differently in another worker

## How it showed

A task returned a set of tuples with `None`. When both copies were lost, so was the result, for good. The same happened
to sets of instances, to an instance of a class that the task had defined, and to lists of equal strings.

## The cause

A rerun is accepted only if its bytes are the same, and a pickle records more than the value.

- A set is written in the order of its members' hashes. Those of classes, NaN and plain instances are addresses, and in
  Python 3.11 so is that of `None`.
- Cloudpickle draws a random id for each class that it has not seen before.
- A class that travels by value is written with the cache that copying an instance adds to it, and its methods with
  whichever of NumPy's lazy modules the worker happens to have imported.
- Equal strings are written once if they are one object, and that depends on interning and on caches.

## The fix

Results have a pickler of their own. It sorts every set, by a fingerprint of each member's contents where they are not
all of one comparable type. It writes equal strings once, names a new class after the task's record, and leaves out the
cache and the lazy modules. The C pickler calls only `persistent_id` for strings and sets, so that is the hook it uses.

Members with equal fingerprints are sorted by where else they are in the value. One case is still open: instances that
are alike for several links, and that can be reached only through sets. To order those is to find the canonical form of
a graph, for which no fast method is known.

A class that a worker keeps from one task for the next has the id of the first, so the second task's result depends on
its worker. Naming the class anew would make it differ from the class of that task's inputs.

## The cost

The stored form of a pickled result has changed. Python code now runs for each object in it, so a million strings take
twice as long to return, and many small sets five times. A chain of objects that are linked by sets reaches Python's
limit of recursion after 160 to 190 links, and not 240. Arrays, tables, arguments and `put` are not affected. A small result
with two equal strings no longer takes the fastest path.

## The test

`tests/faults/test_repeatable_results.py`. The case that is still open is
`tests/known_issues/loss/set_of_alike_instances_is_not_recomputed.py`, which is expected to fail.
