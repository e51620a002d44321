# The documented retry loop kept the CPU that a rerun needed

## How it showed

A task had the last free CPU, and began to read a result over 20 s after that result's only copy was destroyed. Every `get` gave an error
that was not final, for ever.

Found by an independent tester of the fixes.

## The cause

A read [lends its CPU while it waits](reader-kept-the-cpu-that-a-rerun-needed.md). Once the loss has been declared, a read fails at once and never waits.

## The fix

A `get` or a `wait` that is about to raise such an error lends the CPU for a moment, as a poll with a timeout of zero does.

## The cost

Such an error can take 1 ms longer in a task, and the node may start another task meanwhile.

## The test

`test_a_task_that_asks_again_for_a_result_that_is_reported_lost_lends_the_only_cpu_to_its_rerun`.
