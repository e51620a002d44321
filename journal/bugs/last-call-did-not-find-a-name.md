# A last call did not find its sibling by name

## How it showed

A coordinator had a named writer and a producer in its attributes. When it ended, `get_actor` raised in the producer's
`__ray_shutdown__`, and the last batch was lost. So it did in a third sibling that the producer called.

Found by an independent tester of the fixes.

## The cause

The coordinator's instance was dropped before its actors took turns to end, so the writer ended at once for want of handles. And only
an actor that was itself ending could find a name that had lapsed.

## The fix

If any of its actors may make last calls, an ending actor keeps its named actors when it drops its instance. Their names lapse then.
The holder's siblings can still look such a name up.

## The cost

Those actors stay until their turn, and [lend their CPUs meanwhile](kept-actor-starved-a-last-task.md). A request for a name says who created the actor that asks.

## The test

`test_a_last_call_finds_a_name_whose_only_handle_was_an_attribute_of_the_creator` in `tests/objects/test_order_of_endings.py`.
