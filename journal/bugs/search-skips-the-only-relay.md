# A search for a fallback path skipped the only relay that could help

## How it showed

In seed 9020036149, a node gave up on a healthy peer during a partition that one node bridged.

Found by the simulator.

## The cause

The only node that it reached directly was also the grid's relay for that peer, and a search left out the preferred
path. But a relay extends a search with its own fallback path, which it does not do for ordinary frames.

## The fix

The preferred relay is asked like any other.

## The cost

One more small check in each round of a search.

## The test

The unit test `a_relay_of_the_grid_that_is_the_only_way_out_passes_a_search_on_over_its_own_fallback_path`.
