# A wait or an actor's call meets one fault after another

## How it showed

In storm 5075001238, a driver's node was cut off for 14 s, and lost large packets for longer. A `wait` was told after 31 s of an object that had
been out of reach all that time. In 5072003491 a `wait` was late while all three nodes had overlapping faults.

In storm 5050001947 at c057e288, an actor's node died. The actor was restarted 15 s later, and its caller's node was cut off just then. The call
had no answer 30 s after the first fault.

Found by the simulator.

## The cause

These waiters are told when a node has been silent for long enough. A `wait` moves no bytes, so a holder that answers small packets for a moment
seems to have recovered, and its silence is counted afresh. A restarted actor has a new node, whose silence begins with the second fault.

## The fix

**Still open.** Nothing is lost, and the answer comes 15 s into any fault that lasts. Adding the two silences up
[gave needless errors](old-silence-is-added-to-a-new-one.md) for faults that were each harmless.

For the call, a rule was built that carried the first node's silence over to a new node that had not been seen to work. It did not help, and was taken out. The restart
waits 5 s in quarantine, so it begins 20 s after the first fault. At 30 s the second fault is under 10 s old, and nothing can tell it from a pause that must cause no error.

## The cost

None.

## The test

`a_wait_is_told_in_time_although_small_packets_reach_its_objects_only_holder_between_two_partitions` and
`a_call_is_answered_in_time_although_its_actor_is_restarted_on_a_node_that_is_then_cut_off`, among the staged known issues.
