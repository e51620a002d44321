# A short pause of an actor's creator failed a call

## How it showed

An actor with restarts and retries lost its node while its creator was paused for 8 s. A call to it had an error after 4 s, which
became the result of the actor that had made the call.

Found by the check, and an independent tester of the core.

## The cause

A caller waited 4 s for the creator to say what had become of the actor. That suits a node that has been silent for 15 s, but a death
can be proved at once.

## The fix

If the node is dead, the caller waits 12 s, which outlasts a harmless pause.

## The cost

If the creator is cut off for longer, the error comes 8 s later than before.

## The test

`test_a_call_waits_for_a_restart_although_the_actors_creator_is_paused_for_a_few_seconds`, in `tests/faults/test_actor_faults.py`.
