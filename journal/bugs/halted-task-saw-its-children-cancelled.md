# A halted task saw its children cancelled

## How it showed

During a drain, `wait` told a task that its child was ready, although that child had never run. The task went on for a moment, and could have acted on that.

Found by the check.

## The cause

A halted worker cancels its task's children at once, which wakes their waiters. The program is stopped by a new thread that takes the GIL,
and on a busy machine a waiter got the GIL first.

## The fix

A blocking call never returns once its worker has been halted. A tester found that `wait` looks for ready objects before it blocks, and so
could still see the cancellation. That look now stops in the same way.

## The cost

One test of a flag in each blocking call.

## The test

`test_a_task_that_a_drain_halts_never_sees_its_children_cancelled`, which failed three times out of three without the fix, and
`test_a_halted_task_that_polls_without_letting_go_of_the_gil_never_sees_its_child_cancelled`.
