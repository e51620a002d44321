# A generator holds the GPU that its own rerun needs

## How it showed

A generator with backpressure had the only GPU. Its reader waited for a lost result that had been made from a dropped item, and
got errors that were not final, without end.

Found by an independent tester of the core.

## The cause

The item needed a second run of the generator, and the first run lends only its CPUs while it waits for its reader.

## The fix

A finished task keeps an item as it keeps a put, if the item's generator is still running and has any resource but CPUs.

**The rest is open:** the wait still happens if every copy of such an item is destroyed. Lending the GPU would leave two runs on it
once the reader goes on, and stopping the first run would fail the stream of a generator that is not deterministic.

## The cost

Such items take up the store for as long as their results are wanted.

## The test

`test_a_result_is_computed_again_from_a_dropped_item_whose_generator_still_has_the_only_gpu`. The rest is shown by
`tests/known_issues/hang/generator_holds_what_its_rerun_needs.py`, which is expected to fail.
