# A flood of calls in one concurrency group took quadratic time

## How it showed

A test with 70,000 calls took 37 s of its 50, and failed on a loaded machine.

Found by the project's own tests.

## The cause

After each call the worker looked through all that were queued, for one of a group with room.

## The fix

It remembers how many at the front are of one group, and passes over those together. The test takes a few seconds.

## The cost

None.

## The test

`test_a_flood_of_calls_in_one_group_does_not_hold_back_a_call_in_another`, which is unchanged.
