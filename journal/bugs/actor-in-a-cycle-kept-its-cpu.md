# An actor whose handle was in a reference cycle kept its CPU

## How it showed

The next actor waited for ever, because a driver that is blocked in `get` never runs Python's collector.

Found by the independent review of a92818d.

## The cause

Nodes asked for a collection only when their stores were nearly full.

## The fix

A node also asks the owners of its actors, and through them the borrowers, when a queued task cannot start until some
actor ends.

## The cost

Those processes run a collection every 10 s for as long as such a task waits.

## The test

`test_an_actor_whose_handle_is_in_a_cycle_makes_room_for_its_successor`.
