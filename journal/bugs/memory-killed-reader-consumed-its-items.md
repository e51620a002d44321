# A reader that was killed for lack of memory consumed its items

## How it showed

A task took an item and was killed for its memory. Its second run did not ask the queue, and the item never came back.

Found by a tester of the fixes.

## The cause

A node runs such an attempt again under the same id. The owner knew only ids, so it said that the killed run had counted.

## The fix

The node names the worker when it announces the restart, and the queue names the worker when it asks. That run is then lost, as a crashed attempt is.

## The cost

A few more bytes for each ancestor in a nested task's arguments.

## The test

`test_the_items_of_a_reader_that_was_killed_for_memory_return_if_its_second_run_does_not_ask`.
