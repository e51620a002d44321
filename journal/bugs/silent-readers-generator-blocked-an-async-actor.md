# A silent reader's plain generator blocked an async actor

## How it showed

The reader of a plain generator with backpressure was paused, and the actor's async methods answered nobody.

Found by a black-box test of the promises under faults.

## The cause

The generator ran on only for others' queued calls. An async actor takes its calls from the queue at once, and they then waited for the event loop that the generator blocked.

## The fix

A generator that blocks an event loop also runs on for others' started calls.

## The cost

Such a generator exceeds its limit of unread items while its reader is given up on and others' calls are under way.

## The test

`tests/fixed_issues/hang/silent_readers_plain_generator_blocks_an_async_actor.py`.
