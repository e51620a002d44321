# A running generator's lost item was not computed again after one failure

## How it showed

A generator with backpressure fed a task whose only copy was lost. The attempt that was to yield the item again crashed,
and no other was made. The reader waited for the item, and the generator for its reader.

Found by an independent tester of the core.

## The cause

The failure of an attempt beside the stream's source was dropped, since it is not the stream's outcome. Nothing noticed
that its work was undone.

## The fix

If a wanted item is still missing when such an attempt ends, another is made after a pause that doubles.

## The cost

Such attempts spend no retry, and go on for as long as the source runs and the item is wanted.

## The test

`test_a_running_generators_lost_item_is_computed_again_although_the_first_try_crashes` in
`tests/faults/test_second_attempts.py`.
