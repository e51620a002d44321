# A task that a last call had submitted did not find a name

## How it showed

A coordinator had a named writer, and a producer whose `__ray_shutdown__` had a task, or an actor of its own, look the writer up.
`get_actor` raised there, and the last batch was lost.

Found by an independent tester of the fixes.

## The cause

The writer's name [had lapsed](last-call-did-not-find-a-name.md). The driver could not tell those seekers from the creator's successor,
which must not be given an actor that is about to end.

## The fix

What a program submits while it winds down is marked as working for an ending, and passes that mark on. A look-up in marked code finds a
name that has lapsed. A claim to that name still succeeds.

**Two cases stay open.** The mark is not passed to a named actor, or to another process's. A supervisor that is told of an end may look the
name up to decide whether to start a successor, and makes the same calls as an actor that wants the old writer. No answer is right for both.

And a writer that holds a GPU, memory or a custom resource is not kept. Keeping it with what it holds was tried, and
[starved a last task](kept-actor-starved-a-last-task.md) that needed the same resource. Lending that resource would let two holders use one
licence, or a GPU with no free memory. Whether the last call wants the writer or its resource is known only once it has run.

## The cost

A task's ancestry has one more byte. A marked task that looks for a name to decide whether to make an actor can be given one that is
about to end, as a `__ray_shutdown__` itself can.

## The test

`test_what_a_last_call_starts_finds_a_sibling_by_name` in `tests/objects/test_order_of_endings.py`. The two open cases were
[cured later](../actor-endings.md), by keeping every name: `test_a_last_call_finds_a_named_sibling_that_holds_a_resource`.
