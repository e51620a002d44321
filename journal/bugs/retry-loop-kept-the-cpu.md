# The documented retry loop kept the CPU that a rerun needed

## How it showed

A task had the last free CPU, and began to read a result over 20 s after that result's only copy was destroyed. Every `get` gave an error
that was not final, for ever.

Found by an independent tester of the fixes.

## The cause

A read [lends its CPU while it waits](reader-kept-the-cpu-that-a-rerun-needed.md). Once the loss has been declared, a read fails at once and never waits.

## The fix

A `get` or a `wait` that raises such an error lends the task's CPUs until the task gets that object again or ends, or for 20 s after the last such error.
A first fix lent them for only 1 ms. Another tester showed that two loops then never lent theirs at the same time, so a rerun that needed both did not start.
Nor did it while any `get` ended the loan, if each loop also read something else.

## The cost

A task that catches such an error and goes on computing shares its CPUs with another task for up to 20 s.

## The test

`test_tasks_that_ask_again_for_a_result_that_is_reported_lost_lend_the_only_cpus_to_its_rerun`.
