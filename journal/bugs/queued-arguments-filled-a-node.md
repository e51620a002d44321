# The arguments of calls to a concurrent actor filled its node

## How it showed

7,000 calls with 90 kB each were queued for an actor with four threads, on a node of 512 MiB. The kernel killed the actor.

## The cause

Only an actor that runs one call at a time had a limit on the arguments in flight, since a concurrent call may wait for a
later one.

## The fix

Beyond 16 MiB, a caller sends a call only while it has fewer in flight than the call's group runs at once. A call beyond
that could not start, so holding it back cannot deadlock. Calls are sent in order, so a call to another group still
releases all those before it. Holding it back with them would let one group block another.

## The cost

`Template` has `concurrency` in place of `is_serial`. The limit is for each caller.

## The test

`test_the_arguments_of_queued_calls_wait_in_their_caller` in `tests/faults/test_small_memory.py`. What is still open is in
`tests/known_issues/loss/queued_arguments_kill_an_actor_with_groups.py`.
