# A generator's item with one replica failed for good

## How it showed

It was found by reading. An item that arrived with one replica, from a node that was suspect, had `NodeDied` as its outcome.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

An owner refuses such a result so that its task is tried again. An item is not tried again, so the refusal became its outcome.

## The fix

Only a task's own result is refused. An item is accepted, and its node replicates it as soon as it can reach another.

## The cost

None.

## The test

`an_item_with_one_replica_on_a_suspect_node_is_never_recorded_as_failed` in `owner/tasks/tests.rs`.
