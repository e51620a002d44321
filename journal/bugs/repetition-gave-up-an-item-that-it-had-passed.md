# A repetition gave up an item that it had already passed

## How it showed

An item's holder became suspect after a repetition of its running generator had passed that item. When the repetition ended, the
item could no longer be computed again, so its later loss would have been final.

Found by an independent tester of the fixes, by reading.

## The cause

A repetition that returned gave up every item that was out of reach, on the assumption that it had failed to repeat them.

## The fix

It gives up only the items beyond its last.

## The cost

None.

## The test

`an_item_that_goes_out_of_reach_after_a_repetition_has_passed_it_can_still_be_computed_again` in `owner/tasks/tests.rs`.
