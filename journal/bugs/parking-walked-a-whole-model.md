# Parking a ref walked through the function's whole model

## How it showed

A function had captured a ref and had loaded a dict of a million lists. Taking turns with another function in one worker then
cost 2.0 s a turn, where loading it anew in 0.1.0 had cost 0.9 s.

Found by a tester of [the parking of captured refs](../captured-refs.md).

## The cause

The search visited everything that the function could reach, although the ref was two links away.

## The fix

Whatever the search does not visit counts as outside, so a partial search is safe. The first search now leaves out all but 1,000 objects.
It is believed only if it finds every captured ref, and none within reach. The turn takes 1 ms.

## The cost

Otherwise the whole search follows, as when the bulk holds instances of the script's classes. A second copy of a captured ref that lies only in
the bulk keeps its object until the function is evicted.

## The test

`test_a_quick_search_passes_over_bulk_and_takes_what_that_holds_to_be_in_reach`, in `tests/objects/test_captured_refs.py`.
