# A stream waited without limit for its own paused node

## How it showed

A task was reading a stream when its node, but not its worker, was paused. It had no answer in 30 s, where `get` raises a transient error.

Found by the simulator.

## The cause

Only the node knew which objects a batch was for, so the worker had none to name in an error, and was left to wait.

## The fix

A task with further batches is told its last input. When the worker gives up on its node, its batches fail with a transient loss of that input.

## The cost

One more field in each task that a worker is sent.

## The test

`test_a_transient_loss_reaches_waiters_and_spends_no_retry`, in `tests/faults/test_streamed_input_faults.py`.
