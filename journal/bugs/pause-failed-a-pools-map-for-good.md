# A pause failed a pool's `map` for good

## How it showed

A node with one of a pool's processes was paused for 20 s. The result raised an error that was not final, for ever.

Found by an independent tester of the clients.

## The cause

The pool stored any error as the chunk's outcome.

## The fix

The pool keeps asking for such a chunk's results. Meanwhile `get` and `next` raise the error without keeping it.

## The cost

`join` and the callbacks wait for such a chunk until its node is back or its loss is final.

## The test

`test_a_pools_calls_outlast_a_pause_of_their_node` in `tests/faults/test_pools_under_faults.py`.
