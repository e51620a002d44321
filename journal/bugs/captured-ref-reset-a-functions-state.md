# A captured ref reset its function's state

## How it showed

A function drew from the script's seeded generator, and also read a ref that was a global. Five calls drew the same
number.

Found by an independent tester.

## The cause

A worker did not cache a function that had captured a ref or a handle, because the cache would have kept the object or
the actor alive.

## The fix

Every function is cached, and [its captured refs give up their counts between its tasks](../captured-refs.md).

## The cost

See that entry.

## The test

`tests/objects/test_captured_refs.py`.
