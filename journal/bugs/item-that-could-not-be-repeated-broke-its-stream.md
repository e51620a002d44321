# An item that could not be repeated failed its running stream, or was tried for ever

## How it showed

A running generator's old item was wanted again. If the generator's input had been lost, the whole healthy stream
failed. If the generator read a queue, the reader's error never became final, and the generator was run again and again.

Found by an independent tester of the fixes.

## The cause

An attempt that could not start failed the task. Since [an earlier fix](lost-item-stayed-lost-while-its-stream-ran.md),
one that ended was repeated however it had ended.

## The fix

If the attempt cannot start, returns, or is refused by a queue that the source has read, the wanted
items are given up, as for a stream that has ended. The source goes on.

## The cost

An exception at first gave the items up too, which [lost some of them needlessly](item-was-lost-while-its-generator-held-a-name.md).

## The test

`test_a_running_generator_goes_on_and_its_reader_is_told_if_a_lost_item_cannot_be_repeated` in
`tests/faults/test_second_attempts.py`.
