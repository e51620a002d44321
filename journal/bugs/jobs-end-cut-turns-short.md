# A job's end dropped a writer's last calls, or still killed it unflushed

## How it showed

A writer had 18 s of calls that a sibling had made at the start of `shutdown`, and was ended after 15 s with three unwritten.
An idle writer was killed with its file empty if its creator had an unfinished call or was itself in a long call, or if four
other nodes were silent.

Found by an independent tester of the fixes.

## The cause

[An earlier fix](jobs-end-killed-an-actor-that-waited-its-turn.md) took 10 s from the driver's 25 s. Each creator timed that
from the first question that it was asked, and looked at the time only once its own program and calls had ended.

## The fix

The driver keeps the only clock. Actors end in turn for all of its 25 s. If it is still waiting then, its questions say that this
is the last turn. A creator that has ended and hears that ends all its actors, whatever else it is doing, and the driver waits for
the actors that have just ended. The driver also watches all the nodes at once, so that their silences do not add up.

## The cost

`shutdown` can take 35 s instead of 25 s, if an actor that ended in the last 10 s is still winding down. A family that is held up
by one long call ends after 25 s instead of 15 s. Two messages have one more field.

## The test

`test_a_writer_is_flushed_although_a_sibling_with_its_handle_outstays_the_job`. The silent nodes were checked only by the
tester's script.
