# The arguments of calls to a concurrent actor filled its node

## How it showed

7,000 calls with 90 kB each were queued for an actor with four threads, on a node of 512 MiB. The kernel killed the actor.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Only an actor that runs one call at a time had a limit on the arguments in flight, since a concurrent call may wait for a
later one. A first fix still let a call to another group release all the calls before it, and did not count the small
values that are passed by ref, which the node fetches ahead without knowing their size.

## The fix

Beyond 2 MiB of arguments and small inputs for one concurrency group, a caller sends a call only while it has fewer in
flight than that group runs at once. A call beyond that could not start, so holding it back cannot deadlock. Calls to
other groups pass the calls that are held back.

## The cost

`Template` has `concurrency` in place of `is_serial`. The limit is for each caller and group, so it is small. Calls with
large arguments over a link with a long round trip are slower for that.

## The test

`test_the_arguments_of_queued_calls_wait_in_their_caller` and
`test_a_call_to_another_group_passes_the_calls_that_wait_in_their_caller` in `tests/faults/test_small_memory.py`.
