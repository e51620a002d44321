# A generator's lost item was not computed again

## How it showed

A deterministic generator's item was lost for good when its two holders were killed.

Found by the independent review of a92818d.

## The cause

A generator was never kept as lineage, and its items had no digests.

## The fix

Each stored item keeps its digest and its task. Any attempt that yields the same bytes replaces the lost replicas. If
the running attempt has passed the item, a second one is started beside it. The oracle no longer excuses streams.

With `num_returns="dynamic"` the items were the worker's own puts. They are now yielded like a stream's, held by the owner,
and accepted together with the result of the attempt that counts.

## The cost

One lost item runs the whole generator again. The owner keeps a digest for each stored item. `Returns` has a new
variant.

## The test

`test_a_lost_item_is_computed_again_if_it_comes_out_the_same`, and `streams.rs` among the staged faults.
