# A call that a drain gave to the driver held up the driver's own

## How it showed

A worker had called a shared actor with an input that was not ready. Its node was drained. After that, the driver's own calls to the actor
got no answer until that input was ready, which is never if the input depends on one of them.

Found by a tester.

## The cause

The driver [submitted the call as its own](../transferring-tasks.md), and one caller's calls run in order.

## The fix

A call is transferred only together with its actor, to which the driver's program can have no handle.

## The cost

A drain waits for any other call, as it did in 0.1.0. A second queue of calls for the same actor in the driver would end that wait. It was not built.

## The test

`test_the_drivers_calls_never_wait_behind_those_of_a_drained_worker`
