# `shutdown` waited for a silent creator that had no actors left

## How it showed

Workers had once created actors, which had since ended, and their machine then lost power. A `shutdown` just after that took 15 s,
although there was nothing to flush. Its test had allowed 12 s, and had been changed to allow 20.

Found by review of the tests that had changed.

## The cause

[An earlier fix](pause-at-shutdown-lost-a-file.md) made the driver wait for every suspect process that had ever created an actor, because it
might be paused just as it was about to end one.

## The fix

A pause cannot be told from a power loss, but it matters only if the creator still has an actor, and the actor's node knows that. So the driver asks
that node directly while the creator is suspect, and names the creator. The node has the driver wait if it has a process of one of that
creator's actors, or any actor that is winding down.

## The cost

The question to a node has one more field. `shutdown` still waits for up to 15 s for a silent creator that does have an actor, and for a
silent node that has had one.

## The test

`test_a_jobs_end_does_not_wait_in_turn_for_each_former_creator_on_a_lost_machine`, which has its limit of 12 s again, and
`test_a_jobs_end_waits_out_a_short_pause` for what must not change.
