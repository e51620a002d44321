# A task failed for memory although another node had room

## How it showed

A task of 500 MiB failed beside an actor of 600 MiB, while an equal node was empty. Another failed on its last retry, while a larger node was idle.

Found by a black-box test of memory.

## The cause

An owner compared only the nodes' total memory, and moved a task only if it had a retry left, although a move spends none.

## The fix

A node whose other workers left the task too little reports itself as unfit, so the task is tried elsewhere. Any task that may be retried at all may move.

## The cost

A task that fits on none of several crowded nodes runs a few more times before it fails.

## The test

`tests/fixed_issues/task_beside_a_large_actor_fails_although_an_equal_node_is_empty.py` and `tests/fixed_issues/task_on_its_last_retry_is_not_moved_to_a_larger_node.py`.
