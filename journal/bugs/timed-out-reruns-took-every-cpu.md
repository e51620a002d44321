# The reruns of a task whose `get` timed out took every CPU

## How it showed

A task gave its subtask 2 s with `get(timeout=2)`. After a node was killed, the subtask of each rerun waited for ever for a file that had
gone. Within 25 s those subtasks held every CPU, and no other task could run.

Found by an independent tester of the fixes.

## The cause

[An earlier fix](rerun-that-meets-the-fault-is-final.md) tried such a rerun again without limit, and each try left its subtask running.

## The fix

A rerun that ends with a `GetTimeoutError` first waits for the tasks that its `get` gave up on, and lends its CPU meanwhile. Only then
is it tried again. A timeout that comes up from a subtask counts as a hindrance only if the tasks that it waited for had ended. The
subtasks are not cancelled instead, because one that is interrupted could leave a file half written.

## The cost

If such a subtask never ends, it and the rerun each keep one worker, and readers have an error that is not final.

## The test

`test_a_rerun_that_gave_up_on_a_subtask_is_not_tried_again_until_that_has_ended`.
