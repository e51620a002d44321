# An actor's orderly end halted the actors that it had created

## How it showed

A coordinator had a writer's handle in a global, or had given it to another actor. When the coordinator was dropped, the
writer's file stayed empty.

Found by an independent tester of the fixes.

## The cause

The coordinator exited while a handle was left, and a node halts the actors of a process that has died.

## The fix

An actor that ends in good order asks its living actors to do the same, just before it exits.

## The cost

Those actors keep their resources while they wind down, for up to 25 s.

## The test

`test_the_actors_of_an_actor_that_ends_finish_their_writes_although_a_handle_is_left`.
