# An idempotent task's second attempt waited for its first one's resource

## How it showed

An idempotent task with a custom resource, whose worker froze, was started again after 15 s and not after 2 s.

Found by an existing test.

## The cause

The frozen attempt used to lend the resource, and [nothing is lent now](../exclusive-resources.md).

## The fix

The node kills that worker if it owns nothing, and each of its attempts has a successor in the node's queue. The successor is the proof that no retry is lacking,
so a short pause still causes no error. A task with a GPU waits for 15 s, as it always did.

## The cost

The first attempt can no longer thaw and win, so its progress is lost.

## The test

`test_a_frozen_workers_task_and_those_behind_it_go_to_another_worker`.
