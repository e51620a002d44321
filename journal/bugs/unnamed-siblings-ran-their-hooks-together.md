# Unnamed siblings ran their hooks together

## How it showed

An actor had three unnamed actors, whose hooks each appended two lines to one file. The lines came interleaved and in any order, where the rule
is youngest first. A sibling without a hook had exited by then, with whatever server or temporary folder it kept for them.

Found by a tester of [the order of endings](../actor-endings.md).

## The cause

An ending creator kept only its named actors. The others ended with their last handles, all at once, on the grounds that nobody could call them.
But hooks share more than calls. And those whose callers had all had their turns were given theirs together.

## The fix

A creator that has any actor which may make last calls keeps all that have been constructed, and gives one hook its turn at a time.

Two things that the old shortcut gave had to be kept, or working programs would have lost a batch:

- A producer that flushes in `atexit` or `__del__` has no hook, and its exit is its last call. If nobody can call it, it still exits before the hooks that it
  may be able to call. The creator therefore has to know a hook from a family, and the announcement now says which.
- An older, unnamed producer went before a younger, named writer. A name, like a handle outside the family, counts as a handle that every other sibling has.

## The cost

Hooks no longer overlap, so 64 of 2 s each take 128 s, and hooks that meet at a barrier wait out their turns. A creator that drops their handles in its
own hook still has them end together. On a very busy machine, in three alternating runs, `shutdown` after a family of 100 with empty hooks took
1.0 to 1.8 s, against 0.8 to 1.7 s in 0.1.0.

## The test

`test_unnamed_siblings_that_nobody_holds_take_turns_too` and `test_a_sibling_without_a_hook_makes_its_last_calls_before_the_hook_that_they_feed`, in
`tests/objects/test_order_of_endings.py`.
