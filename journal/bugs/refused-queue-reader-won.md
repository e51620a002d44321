# An attempt that a queue had refused returned nothing, and won

## How it showed

A task read a queue on a thread, and its node was paused for 5 s. It returned none of the 40 items, and no error.

Found by an independent tester of the fixes.

## The cause

The second attempt's `DuplicateAttemptError` ended only the thread. An attempt counted as a duplicate only if that error
escaped from its function.

## The fix

The refusal is recorded on the attempt, and takes the place of its next item, its result or its error.

## The cost

A task cannot catch the error and give a result without the queue.

## The test

`test_a_refused_attempt_gives_no_result_although_only_its_thread_saw_the_error` in
`tests/libraries/test_queue_readers.py`.
