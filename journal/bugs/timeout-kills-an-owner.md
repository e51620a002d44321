# One task's timeout lost what another task had made

## How it showed

A task put a value, submitted a child or created an actor, and ended. An unrelated task then overran its `timeout`, and the
value, the child's result and the actor were lost.

Found by the independent review of a92818d.

## The cause

A timeout kills the task's worker, and the node gave such a task to any idle worker, including one that owned records. The
simulator's oracle excused the death of any worker as soon as any task had a timeout.

## The fix

A worker tells its node when it has created its first record, and gets no task with a timeout from then on. If such a task is
already on its way, the worker hands it back. The oracle now asserts that rule, and a timeout excuses only the loss of what
the task itself created.

## The cost

Each task with a timeout that puts or submits anything needs a new worker. The protocol gains `WorkerOwnsRecords`.

## The test

`tests/scheduling/test_task_timeouts.py`, and `Oracle::attempt_received` in every simulated run.
