# A worker that exited in a partition lost its `kill`, its `cancel` and its actors' hooks

## How it showed

A task with `max_calls=1` killed an actor and cancelled a task whose owner was cut off. Neither ever took effect. An actor of its own behind the partition was halted, and ran no hook.

Found by a black-box test of the actors.

## The cause

Only its sender sends a message again, and a worker waited for no acknowledgement but the driver's.

## The fix

A worker gives its node a copy of each kill and cancellation as it sends it, and says when the receiver has acknowledged it. The node sends what is left when the worker exits,
however it exits, and a drain passes that to a node that stays (`node/left_stops.rs`). For the end of its own actors a worker still stays (`Message::must_outlive_its_sender`).

| Design | Commit | What was wrong with it |
|---|---|---|
| The worker stays, and has the driver send them if it must go | b26e5de2 | They were lost if the driver was out of reach too, or if the worker crashed. The cancellation of what a finished task had left was not passed on. |
| The worker leaves them with its node as it exits | Not built | A worker that owns nothing is killed for memory with no warning. |
| The node sends them all, in the worker's place | Not built | A call could overtake the `kill` before it. |
| **The node keeps a copy** | | Chosen. |

## The cost

Two local messages for each stop that a worker sends, and none for a driver's. A draining node that reaches no other node stays for a stop, as it does for a last copy, and `treadle drain` says so.

A worker that stays for its actors' ends leaves once their node is given up on, if its own node is draining or its GPU has been given to other work.
An actor's creator remembers each process's latest `kill` that allowed a restart, so that one which arrives both ways counts once.

## The test

The last three tests of `tests/faults/test_endings_in_silence.py`, and the simulator's `staged_faults/left_stops.rs`.

In `tests/fixed_issues`: `ended_actor_keeps_its_gpu_for_ever_for_a_dead_machine.py` and `drained_worker_loses_a_kill_that_allows_a_restart.py`.
