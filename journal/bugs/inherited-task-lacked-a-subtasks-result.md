# An inherited task lacked an input that a subtask had returned

## How it showed

A task got a ref from a subtask, made a result from it, and returned that result's ref. When the node of both workers was
restarted, the result was lost for good, although its input had a copy elsewhere.

Found by an independent tester of the fixes.

## The cause

With a task, a worker sent the driver the standby records only of the inputs that it owned. It was the only heir of this one.

## The fix

It also passes on the standby records that it has of other workers' inputs.

## The cost

The driver has more standby records.

## The test

`test_a_returned_result_is_computed_again_from_an_input_whose_creator_and_only_heir_have_died`.
