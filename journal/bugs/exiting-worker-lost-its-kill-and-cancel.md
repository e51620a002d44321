# A worker that exited in a partition lost its `kill`, its `cancel` and its actors' hooks

## How it showed

A task with `max_calls=1` killed an actor and cancelled a task whose owner was cut off. Neither ever took effect. An actor of its own behind the partition was halted, and ran no hook.

Found by a black-box test of the actors.

## The cause

Only its sender sends a message again, and a worker waited for no acknowledgement but the driver's.

## The fix

`Message::must_outlive_its_sender` lists the messages that the news of a death does not replace. A worker stays until the transport has none of them left. To wait for every message would keep each worker that had merely borrowed from a silent process.

A worker that cannot stay, because of a drain, its memory or its GPU, has the driver send its kills and cancellations (`leave_stops_to_driver`).

## The cost

Such a worker stays for as long as the silence lasts. One on a draining node still leaves once the peer has been given up on, since a vanished machine would otherwise hold the drain up for an hour.

So does one whose GPU has been given to other work. A black-box test of this fix found that it otherwise kept the GPU's memory for ever.

Their messages are still lost if the driver is out of reach too. The cancellation of what a finished task has left is not passed on.
An actor's creator remembers each process's latest `kill` that allowed a restart, so that one which arrives both ways counts once.

## The test

`test_a_worker_stays_until_its_kill_its_cancellation_and_the_end_of_its_actor_have_arrived` and `test_the_driver_passes_on_the_kill_and_the_cancellation_of_a_worker_that_is_drained`, in `tests/faults/test_endings_in_silence.py`.

In `tests/fixed_issues`: `ended_actor_keeps_its_gpu_for_ever_for_a_dead_machine.py` and `drained_worker_loses_a_kill_that_allows_a_restart.py`.
