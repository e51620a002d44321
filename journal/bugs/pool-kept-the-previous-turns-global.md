# A pool's lambda kept the global of a loop's first turn

## How it showed

A loop bound a new pandas frame to one global, and mapped a lambda that only read it. Every turn computed with the first frame.

Found by an independent tester.

## The cause

A process kept each global whose pickle had changed there. The lookup filled a cache in the frame's index, which changed the pickle.

## The fix

[The driver judges](../pool-snapshot.md) what has changed, by its own earlier value.

## The cost

Each call with a lambda hashes the globals that the lambda leads to. They are sent only if they have changed.

## The test

The program "changes" in `tests/libraries/test_pool_globals.py`.
