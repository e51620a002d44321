# One silent caller stopped an actor for all its other callers

## How it showed

A task had queued calls with over 32 MiB of inputs when its node was paused. The actor, on a healthy node, never answered the driver.

Found by a black-box test of the promises under faults.

## The cause

An actor that is held back for its caller, or whose generator waits for a silent reader, goes on once its worker has another caller's call. But the silent caller had filled the actor's window, so the node sent the worker no other call.

## The fix

While an actor is stalled in either way, one call of another caller passes a window that a single caller has filled (`executor/call_pacing.rs`). A worker tells its node of a generator that waits for a silent reader.

## The cost

Such an actor holds the inputs of one more call. `CallStalled` is a new message.

## The test

In `tests/fixed_issues/hang`: `one_silent_caller_stops_a_shared_actor_for_all_others.py` and `silent_readers_large_call_keeps_its_generator_blocking_the_actor.py`.
