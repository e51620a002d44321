# A result that needs an ended actor is not computed again

## How it showed

In storm 5034002229 at 2f53c228, a rerun was given the handle of an actor whose every handle had been dropped, and its call failed.
On real processes, a result whose task had called such an actor ends in a final `ObjectLostError` once its only copy is destroyed.

Found by the simulator.

## The cause

A finished task [keeps no actor alive](input-with-an-actors-handle-is-not-kept.md), because a program counts on an actor's end to free
its resources.

## The fix

**Still open**, and none has been built. Keeping the actor would hold its CPU or GPU for as long as the result lives. Starting it again
would not bring back its state.

## The cost

None yet.

## The test

`tests/known_issues/loss/result_that_needs_an_ended_actor_is_not_recomputed.py`.
