# A slow constructor prolongs the errors of an actor's silence

## How it showed

In seed 7100003286 at f2983fe8, a `get` was told that an actor was silent, 6 s after a partition had healed. The actor's
constructor had begun only then, and took 9 s.

Found by the simulator.

## The cause

A task that has let such an error escape is parked until the actor can take calls, and its waiters get that error meanwhile. An actor
that was being started counted as out of reach for both purposes.

## The fix

The task stays parked, so that it takes nothing that the constructor needs, but its waiters only wait. They get the error again if
the actor is given up on again.

## The cost

None.

## The test

`a_task_that_met_a_silent_actor_fails_no_waiter_while_that_actor_is_only_slow_to_start`, among the staged faults.
