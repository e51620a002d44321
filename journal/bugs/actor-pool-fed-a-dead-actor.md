# `ActorPool` gave most of its items to a dead actor

## How it showed

With one of three actors dead, 38 of 40 items failed.

Found by a comparison of `ActorPool` with Ray's.

## The cause

An actor went back to the pool whatever its call gave, and a dead one answers fastest.

## The fix

An actor leaves the pool when a result shows that it has died. If none is left, each queued item fails, so that none is dropped in silence.

## The cost

None.

## The test

`tests/libraries/test_actor_pool_deaths.py`.
