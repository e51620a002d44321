# A function saw the refs of another function's class

## How it showed

A script set `Model.weights` to one ref, called a function, set it to another ref, and called a second function. The first
function then raised `StaleReferenceError`. If it had captured both refs, or the class had come in another task's argument, it
silently used the second ref. A parked ref also failed when it was found through `__subclasses__` or a weak reference, or was
left in a class by an earlier copy and pickled with a result.

Found by a tester of [the parking of captured refs](../captured-refs.md). All of these had worked in 0.1.0.

## The cause

A worker has one class for all its copies, and the last copy's members replace the others. Loading a function for each call had
hidden that. And no count of references shows a weak one.

## The fix

Before each task, a function that has captured refs gets its own members back. Putting members back had
[failed twice](class-attributes-were-reset-between-tasks.md), by losing what tasks had assigned or by mixing two copies. So all of
a copy's members are now saved just before another copy replaces them, and all are put back. We first did that for
every other copy, so two functions stopped sharing a class's counter merely because they had captured a ref. Copies are now told apart by a
digest of their content as it was sent.

A parked ref that is used takes its count back, and is parked again later. That alone would have cured the error, but would have given the
first function the second one's object.

## The cost

Each task of a function that has captured both refs and a script's class makes one more Python call. Loading such a function
pickles each of its classes once more. An object that is only weakly reachable can be freed once nobody can call its function.

## The test

The last three tests of `tests/objects/test_captured_refs.py`.
