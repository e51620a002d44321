# The repetition of an item took the queue of its running generator

## How it showed

A generator yielded a header and later read a queue. The header was lost, and the attempt that repeated it reached the queue first.
It took every item, its yields were discarded, and the healthy stream failed.

Found by an independent tester of the fixes.

## The cause

Since [a rerun may read a queue that is new to its task](rerun-was-refused-a-new-queue.md), so could an attempt beside the source.

## The fix

Such an attempt is always refused. If the queue was new to the task, the refusal does not give the lost item up, so it is computed
again once the stream has ended.

## The cost

An item that comes from a queue which each run is given anew is not repeated while its generator runs.

## The test

`test_the_repetition_of_an_item_takes_nothing_from_a_queue_that_its_generator_has_yet_to_read` in
`tests/faults/test_second_attempts.py`.
