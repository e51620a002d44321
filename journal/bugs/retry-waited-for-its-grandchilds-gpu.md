# A retry waited for the GPU of its first attempt's grandchild

## How it showed

A task's subtask created an actor with a custom resource on another node, and the node of both tasks froze. The retry's actor never started.
While resources were lent, the program took 20 s.

Found by a tester of placement groups.

## The cause

The actor's node asked only whether the subtask was superseded, and the one process that knew was frozen too.

## The fix

An actor or a generator names all that it works for, and the node asks about each. The tasks are those of the ancestry that already travels with
arguments. The actors are passed from each actor to those that it creates.

## The cost

An actor's constructor carries one entry for each creator. An actor that a *task* of a restarted actor created is still not recognised. Listing actors
in the ancestry would cure that, and would add to every task that an actor submits.

## The test

`test_a_silence_ends_what_superseded_ancestors_have_left_and_costs_no_other_state_or_place`.
