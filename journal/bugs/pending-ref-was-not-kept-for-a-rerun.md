# A ref that was pending when its task ended was not kept for a rerun

## How it showed

A deterministic task was given a list of two refs, and needed only the first. The second was still pending when the task ended.
Once the list had been dropped, the loss of the result's only copy was final.

Found by an independent tester of the core.

## The cause

The lineage kept no pending object, because its value might turn out to have an actor's handle inside, or the task's own result.

## The fix

The lineage keeps a [weak ref](input-with-an-actors-handle-is-not-kept.md) to it. Every ref among a task's arguments is now kept.

## The cost

If an actor smuggles a result's ref into an object that the result's own task was given, the two keep each other. That is
[a bug of its own](result-inside-its-own-argument-lingered.md).

## The test

`test_a_result_is_computed_again_although_a_ref_among_its_arguments_was_pending_when_it_was_made`.
