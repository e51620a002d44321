# A failed last call went unreported if its actor had made any call before

## How it showed

An actor's `__ray_shutdown__` made a call that failed, and the submitted job still succeeded. It failed, as promised, only if the actor had submitted nothing during its life.

Found by a developer who was changing how serials are reserved, and read every use of them first.

## The cause

An owner knows a last call by its serial, which must be at least the next free one when the hook began. But a process reserves its tasks' serials
[1,024 at a time](../submission-queue.md). After one earlier call, the last calls took serials from that older range. Every test's actor made its first call in its hook.

## The fix

The worker discards its permit as the last calls begin.

## The cost

One renewal of the permit for each actor that makes a last call.

## The test

`test_a_last_call_that_fails_fails_the_job_although_its_actor_has_made_calls_before`, in `tests/objects/test_lost_last_calls.py`.
