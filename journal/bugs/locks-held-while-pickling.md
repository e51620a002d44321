# Two locks were held while a value was pickled

## How it showed

A finalizer waited for another thread, which called an actor with `max_pending_calls` or returned a set. Both hung.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

One lock made the check of the limit and the submission a single step, and so covered the pickling of the arguments. The
other is the one that `functools.cached_property` has for a whole class in Python 3.11.

## The fix

The extension checks the limit just before it queues the call, with no Python code in between. `cached_property` is not
used.

## The cost

A call that is refused has had its arguments pickled.

## The test

`test_a_finalizer_may_wait_for_another_thread_that_calls_an_actor_with_a_limit` and
`test_a_finalizer_may_wait_for_another_thread_while_a_result_with_a_set_is_pickled`.
