# A queue dropped a crashed reader's items although the disk had room

## How it showed

A task or an actor's call took more than half the size of the stores, and crashed. Its retry got `DuplicateAttemptError`, with gigabytes of disk free.

Found by black-box tests of the queue.

## The cause

The budget of a queue's logs counted only the stores' memory.

## The fix

A log beyond that budget is cut only once some node has used half of its store and its spill room together.

## The cost

An endless reader with retries may fill half of a node's spill room before it is cut, and its retry is given all those items again. While its logs are beyond the
budget, a queue asks the nodes for their reports once a second. No finite cluster can keep all of an endless reader's items, so the cut remains.

**Still open:** a burst of puts that needs the log's room gets `OutOfDiskError`, since a store does not wait for a queue's sweep. Those puts used to fit.
The fix stays, since that error loses nothing, whereas the old rule lost items with the disk empty. `queue_log_makes_puts_fail_that_used_to_fit.py` in `tests/known_issues` shows it.

## The test

`queue_drops_a_crashed_readers_items_with_room_left.py` and `restarted_consumer_actor_is_refused_after_a_long_read.py` in `tests/fixed_issues`.
