# A long chain of results with refs inside stalled its owner

## How it showed

Each result in a chain had the ref of the one before inside it. On a busy machine 6,000 such tasks took 20 s. When an actor's
handle was then found in another process's object, the driver answered nothing for 6 s, and for 21 s with 15,000 tasks.

Found by an independent tester of the core, who saw the slowness.

## The cause

For each task that finished, the search for actors inside its arguments followed the chain to its end. News of an actor repeated
that search for the whole lineage in one step.

## The fix

The search follows 64 refs at most. If there are more, the task keeps its arguments by weak refs, which is right whatever is
inside them. The same chains now stall the driver for under 10 ms.

## The cost

Such arguments are counted ref by ref, and not as a pinned list.

## The test

`the_search_for_actors_does_not_follow_a_long_chain_of_refs_to_its_end`.
`test_a_result_is_computed_again_from_a_dropped_put_with_many_refs_inside` shows that the weak refs are enough.
