# A finalizer that used a `Pool` made it send one chunk twice, and drop another

## How it showed

A finalizer called `apply_async` during a `map`. The `map` raised `IndexError`, and a chunk ran twice. A signal handler
that called `terminate` did the same, and one that waited for the pool hung.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The pool's lock is re-entrant, and the chunk that was being sent stayed at the head of the queue meanwhile.

## The fix

A call that interrupts the sending only queues its work. Each chunk is finished once. A wait on a thread for which the
pool is itself waiting raises `RaySystemError`, except that `join` returns after `terminate`.

## The cost

A finalizer that waits for the pool that it has interrupted gets an error.

## The test

`test_a_finalizer_may_use_a_pool_in_the_middle_of_a_map` and
`test_a_signal_handler_may_end_a_pool_while_it_sends_a_call`.
