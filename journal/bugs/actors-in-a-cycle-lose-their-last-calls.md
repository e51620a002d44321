# Actors that have each other's handles lose their last calls to each other

## How it showed

A coordinator has a producer and a writer, each with the other's handle. When the coordinator ends, the call that the producer
makes in `__ray_shutdown__` fails.

Found by the developer who fixed the order in which actors end.

## The cause

Handles are all that tells the creator who may call whom, and in a cycle they give no order. They also say nothing of an actor
that is looked up by name at the end. Nor does the creator know whose helper a holder is, so it may end a writer together
with an actor that an outside worker holds, and whose own helper has the writer's handle.

## The fix

Actors that end together fail every last call among themselves, so any order is better. Each actor now tells its creator if it has a
`__ray_shutdown__` or makes actors of its own. Where handles give no order, those end first, a class at a time and the youngest
first, since an actor is usually made after those that it uses. A named actor that nobody holds waits for the unnamed ones. Its name
lapses: it is free for a successor, but an actor that is ending can still find it.

**This stays open** when caller and callee both have such an ending, and the callee is not the older of two classes. No order can be
right for all of those. Whether a `__ray_shutdown__` calls the other actor is known only once it has run, which cannot be undone, and
if each hands the other a batch that it then writes out, both orders lose one.

Ending first the actors whose `__ray_shutdown__` has `.remote` in its code was built, and not kept. It cured the script below. But a
caller can make its call through another object or a helper, and a writer's code can show a call that it does not make, so it lost the batch
in `test_a_last_call_is_served_although_handles_give_no_order`. It also took away the one rule that a program can rely on, which is age.

Serving calls after `__ray_shutdown__` was weighed and not built. A writer that has flushed there would accept the batch and drop it
with no error, where the call now fails. Two actors that wait for each other's answers there would block until they are halted.

## The cost

A family with such actors takes a turn for each of their classes, and its other actors keep their resources meanwhile. There are two
new messages between owners, and a request for a name has one more field.

## The test

`test_a_last_call_is_served_although_handles_give_no_order` in `tests/objects/test_order_of_endings.py`.
What was left is [cured by turns](../actor-endings.md), which serve such a call and report it:
`test_a_last_call_in_a_cycle_is_served_and_fails_the_job_if_it_comes_after_the_hook` in `tests/objects/test_lost_last_calls.py`.
