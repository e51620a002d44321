# A paused worker was killed to make room for its own task's second attempt

## How it showed

A worker that owned a saved put was paused for 6 s while its task used over half of the node's memory. The put was lost
for good.

Found by an independent tester of the core.

## The cause

The second attempt started on the same node and took it over its limit. The paused worker was the larger, so it was the
victim, and it could hand nothing over.

## The fix

A task that can run again is chosen before a paused worker that owns records. At first that failed beside a large
actor, which made the second attempt look negligible. A tester of the fixes found that.

## The cost

Other tasks on that node may be killed, and may fail for lack of memory, while the paused worker keeps its memory.

## The test

`test_a_paused_worker_that_owns_a_put_is_not_killed_to_make_room_for_a_second_attempt` in
`tests/faults/test_second_attempts.py`.
