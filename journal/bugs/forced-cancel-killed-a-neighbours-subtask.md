# A forced cancellation lost the subtask of another task in the same worker

## How it showed

A driver got a final `OwnerDied` before any fault, for a ref that a finished task had returned.

Found by the simulator's seed 7061001048 at b78a9120.

## The cause

The cancelled task was one of a batch of brief ones that had been sent to a worker. The node killed the worker at once, since it had no dependents. In the 3 ms that the kill took, another task of the batch submitted a subtask and returned its ref.

## The fix

A worker that has been sent other tasks is halted, and then stays if it turns out to have dependents. With this one change the seed passes.

## The cost

Such a worker's subprocesses are ended as after any halt.

## The test

`a_forced_cancellation_does_not_kill_a_worker_whose_other_tasks_may_be_leaving_dependents`, in `node/executor/tests.rs`.
