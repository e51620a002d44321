# The items of a generator that did not return were not computed again

## How it showed

A program took an item from a deterministic generator, and cancelled it. When the item's only copy was destroyed, the item was
lost for good, and so was a result that had been made from it. An item of a generator that raised with `retry_exceptions` was
computed again only once.

Found by an independent tester of the core.

## The cause

A cancelled generator was forgotten, because its rerun might have no end. A rerun that raised a retryable error counted as one
that had failed, although it had repeated every item.

## The fix

A generator is kept however its first run ends. A rerun has done its work once it has repeated the last item that could be lost,
whatever it does next. If the first run was cancelled, the rerun is interrupted at that point, and halted if it does not stop.
A first fix only interrupted it, and an independent tester showed that a generator which had needed force then kept its GPU.

## The cost

A cancelled generator can run again, up to the items that it had yielded. That rerun costs a worker process.

## The test

`test_an_item_of_a_generator_that_did_not_return_is_computed_again_each_time_that_it_is_lost`.
