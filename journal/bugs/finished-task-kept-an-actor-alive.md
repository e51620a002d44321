# A finished task kept an actor alive

## How it showed

The driver put a value with an actor's handle inside. A task passed the put to a child, and returned the child's result. The
actor then lived for as long as that result, although the program had no handle to it.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The child's owner keeps the put for a rerun. It keeps nothing with a handle inside, but only an object's owner can see that.

## The fix

A process that keeps another's object for reruns asks the owner whether the object keeps an actor alive. The question follows
the refs inside from owner to owner, and waits for pending ones. If an actor is found, the object is let go.

## The cost

One question for each such object, in the new messages `LookForActors` and `FoundActors`. The actor ends up to a few ticks
later. Such a task can be run again only while something else keeps that object, and not at all once its worker has gone.

## The test

`test_a_finished_task_keeps_no_actor_alive_through_an_object_of_another_process`.
