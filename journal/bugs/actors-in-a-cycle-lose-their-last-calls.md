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

None yet. Everything outside a cycle [is ordered](creator-ended-a-writer-before-its-sibling.md). Ending a cycle one actor at a
time was considered and not built: it guesses, it cannot serve two actors that both flush, and a large group would outlast
`shutdown`'s 25 s. A full fix would have actors serve calls after their `__ray_shutdown__` has run.

## The cost

None.

## The test

`tests/known_issues/loss/actors_in_a_cycle_lose_their_last_calls.py` shows the bug.
