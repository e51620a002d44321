# A group's removal halted a busy dropped actor with its files unflushed

## How it showed

A writer with no hook was dropped in a long call, and its group was removed. Its confirmed rows were lost, and the job succeeded.

Found by a black-box test of the actors.

## The cause

Its worker halted it after 5 s. An earlier fix flushed before every such halt, and was undone because a killed actor's buffer overwrote its successor's file.

## The fix

The creator already works out whether an actor with a hook had a handle left. It now does so for every actor, and tells the worker with `WasDropped`. Only such a worker flushes, just before its halt. To flush at the removal itself could damage a compressed file that the call would have finished in time.

## The cost

That halt comes later by the time that the flush takes: 10 s at most, if the call holds the GIL. The protocol has a new message.

## The test

`test_an_endless_call_does_not_cost_a_dropped_actor_its_confirmed_rows`, in `tests/objects/test_dropped_actors.py`.
