# An input with an actor's handle inside is not kept for reruns

## How it showed

A deterministic task with `copies=1` was given a large argument that had a living actor's handle inside. When the result's
node was killed, `get` raised a final `ObjectLostError`.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A finished task keeps no actor alive, because a program counts on an actor's end to free resources. An object keeps the refs
inside it alive, so the task cannot keep that input either.

## The fix

The job's results with one copy now get [spare copies](full-disks-make-results-unrecoverable.md), as they do
when a worker has a task that the driver may not inherit. A result is still lost if all of its copies are destroyed. Keeping
the input would need objects whose inner refs stop counting once only reruns want them, in every owner along the way.

## The cost

The spare copies.

## The test

`test_a_result_with_one_copy_outlasts_its_node_although_its_input_had_an_actors_handle_inside`. The rest is shown by
`tests/known_issues/loss/input_with_an_actors_handle_is_not_kept.py`, which is expected to fail.
