# An old miss counted against a task that had run since

## How it showed

A task missed an input during a partition, then ran twice and raised. Its next attempt missed the input, which had just moved to the
store, and its waiters at once got an error that was not final.

Found by the simulator.

## The cause

The second miss continued the outage of the first, although attempts in between had read the input.

## The fix

An attempt whose code has run ends its task's outage.

## The cost

None.

## The test

`a_miss_does_not_add_to_one_that_came_before_an_attempt_that_had_its_inputs` in `owner/tasks/tests.rs`.
