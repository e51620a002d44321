# A ref that the driver had inherited gave an error before the driver had been asked

## How it showed

In seeds 20068010 and 5020067254, a worker had an error that was not final within a second of asking for an object whose
creator's node had died long before.

Found by the simulator.

## The cause

The reader's node had an old message for the creator, and so reported it as suspect, but silent for over 20 s. Waiters
take such a process to be given up on. The rule that waits for the driver's word still took it to be only suspect, and
so did not wait.

## The fix

Both rules judge the creator in the same way.

## The cost

None.

## The test

The staged test `a_new_reader_asks_the_driver_although_its_node_has_long_had_a_message_for_the_silent_creator`.
