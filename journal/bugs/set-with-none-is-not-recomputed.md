# A deterministic result was pickled differently in another worker

## How it showed

A task returned a set of tuples with `None`. When both copies were lost, so was the result, for good. The same happened
to sets of instances, to an instance of a class that the task had defined, and to lists of equal strings.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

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

A fingerprint reads only what the pickle will hold. The first version read each member's attributes, so a logger, a path's
cache or anything that `__getstate__` drops stopped reruns that had worked before. Each reducer still runs once.

Members with equal fingerprints are sorted by colour refinement of the whole value's graph (`canonical_order.py`), which
settles trees, rings and all of 10,000 random values. It does not settle a graph that looks the same from every member
although its members are not interchangeable, such as rings of different lengths. So what is left is split into components,
and each is searched for its least order, skipping what is symmetric. Of 3,000 small graphs of that kind, refinement alone
ordered 1,374 differently in a second run, and the search none.

The search stops after a few seconds, and beyond that the case is still open. Of random graphs in which everyone has three
neighbours, it settles those of 250 members and not those of 1,000. Three ways to close it were examined.

- **The value alone.** Any graph can be written as such a set. Bytes that depend only on the value would be a canonical form
  of that graph, and would decide graph isomorphism. No method is known that does so in polynomial time, so an exact search
  could keep a task from ever returning.
- **The order of insertion.** A set keeps only its members and their hashes, so that order is gone.
- **The order of creation.** Only the collector's lists record it. In a trial, a collection reordered them differently for
  each number of earlier allocations, which is the worker's history. Recording it would slow every allocation of every task.

Ordered sets need a deeper stack, so a chain of 160 to 240 links could no longer be returned at all. A result that is too
deep is now pickled in its sets' own order, as it was before, and its rerun may differ.

A class that a worker keeps from one task for the next has the id of the first, so the second task's result depends on
its worker. Naming the class anew would make it differ from the class of that task's inputs.

## The cost

The stored form of a pickled result has changed. Python code now runs for each object in it, so a million strings take
twice as long to return, and many small sets five times. Many small instances take two to three times
as long. A set whose members are alike costs 50 to 300 microseconds for each instance in the whole value, and up to
about 5 s more if they are linked alike too, as the corners of a cube in eight dimensions are.
Arrays, tables, arguments and `put` are not affected. A small result
with two equal strings no longer takes the fastest path.

## The test

`tests/faults/test_repeatable_results.py`. A result that cannot be ordered [gets a second copy](unrepeatable-result-had-one-copy.md).
`tests/faults/test_limits_of_reruns.py` has the loss of both as a test that is expected to fail.
