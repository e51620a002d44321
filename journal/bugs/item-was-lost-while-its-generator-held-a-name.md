# An item was lost for good because its running generator held a name

## How it showed

A deterministic generator had a named helper. A result that was made from its first item was lost while it ran. The repetition
raised `ActorAlreadyExistsError`, and the loss became final. So it did after one `MemoryError` in the repetition.

Found by an independent tester of the fixes.

## The cause

Since [an earlier fix](item-that-could-not-be-repeated-broke-its-stream.md), any exception of an attempt beside the source gave
the item up.

## The fix

Such an exception may be due to the source, so the repetition is tried again, with a pause that grows to 8 s. Only a rerun after
the stream's end can make the loss final by raising.

## The cost

If the repetition always raises, readers have an error that is not final until the stream has ended, and the start of the
generator runs again every 8 s meanwhile. A reader that never moves on keeps a generator with backpressure from ending.
That is the known issue `generator_holds_what_its_rerun_needs`, with `--name`.

## The test

`test_an_item_that_cannot_be_repeated_beside_its_running_generator_is_computed_afterwards` in `tests/faults/test_second_attempts.py`.
