# An ended actor's process waited for ever for a `Queue`

## How it showed

An actor had a daemon thread, or an asyncio task, that waited for an empty `Queue`. A drain that ended the actor then failed. If the queue
was the actor's own and its last handle was dropped, the actors that it had created never ended, and its successor waited for ever for
their resources.

Found by an independent tester of the core.

## The cause

A worker whose program has ended stays until its calls have ended, and only then ends its actors. The call that waited for an item had no
time limit.

## The fix

A `Queue` waits in long polls of at most 5 s. An ended program does not make the next one.

Dropping whatever an ended program was waiting for would also cover a program's own long polls. It was not done, because a program that
limits its pending calls with `wait` would then lose calls that had been accepted. Treadle cannot tell a call that never ends from one that is
slow, so a call of the program's own is still waited for.

## The cost

A blocked reader or writer makes two calls every 5 s, and a blocked writer sends its item again each time.

## The test

`test_a_drain_does_not_wait_for_an_ended_actors_thread_that_waits_for_a_queue`, and
`test_the_actors_of_an_actor_end_with_it_although_its_thread_waits_for_its_own_queue`.
