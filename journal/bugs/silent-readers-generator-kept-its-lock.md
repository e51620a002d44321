# A silent reader's async generator kept its actor's lock

## How it showed

A generator with backpressure held an `asyncio.Lock`, and its reader's node was paused. Other callers' calls waited for that lock without end.

Found by a black-box test of the fix for actors with a silent caller.

## The cause

An async generator ran on only for calls that had not started.

## The fix

Once its reader has been given up on, such a generator looks for tasks on its loop that wait for a lock or a semaphore. It runs on while one has waited for 2 s and another caller has a call in its group.

Running on for every started call would be simpler, but an endless generator would then [run away](silent-readers-generator-ran-away.md) beside any other reader's stream. **Other kinds of lock are open,** since nothing shows who waits for them.

## The cost

A lock does not say who holds it, so the generator also exceeds its limit during a long wait for a lock that it does not hold. It notices up to 2 s late that a reader which was given up on is back.

## The test

`tests/fixed_issues/hang/silent_readers_generator_keeps_its_actors_lock.py`.
