# A task that waited kept what the awaited work needed

## How it showed

A task that awaited a child, waited for its future or waited on another thread hung for ever, if the child needed the task's
CPU or the room for its inputs, or had been killed for memory. So did a generator under backpressure whose reader needed
another task, a `get` while a function was being loaded, and joblib inside tasks.

Found by the independent review of a92818d.

## The cause

Only a `get` or a `wait` on the thread that was running the function told the node that the task was blocked.

## The fix

The worker counts the waits of its running function, on any thread, from the moment at which it begins to load the function.
A future that is not done is a wait, and so is backpressure. The function is blocked while it has any wait. A running
constructor's inputs no longer count in admission, since an actor never says that it is blocked.

## The cost

A wait on another thread needs to know [whether the function is computing](computing-task-lent-its-cpu.md).

## The test

`tests/scheduling/test_waiting_tasks.py`.
