# A dynamic generator was run again for ever, to repeat its own error

## How it showed

A generator with `num_returns="dynamic"` had ended with a `MemoryError` that was long enough to be stored as its last item. Once the only
copy was destroyed, reads of it had an error that is not final for ever, and the generator ran every 8 s.

Found by review of [the fix that caused it](dynamic-rerun-that-lacks-memory-is-lost.md).

## The cause

A rerun that meets such an error is tried again, and never yields it. The owner did not know that the missing item was that error.

## The fix

The report of the first run says so, and the owner does not count that one item among those that can be computed again. Its loss is
final at once, as is that of any result which depends on the state of a machine. The other items are still computed again.

## The cost

A field of the attempt's report has three values, and not two.

## The test

`test_the_lost_error_of_a_dynamic_generator_that_lacked_memory_is_not_waited_for`.
