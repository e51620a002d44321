# Both copies were in one zone although another had room

## How it showed

With twelve full machines and one roomy machine in the other zone, results were saved with both copies in their own zone, and were lost with it.

Found by a black-box test of the store.

## The cause

`Pusher::next_step` stopped preferring other zones after four refusals.

## The fix

Every machine of the other zones is asked first. In a cluster with several zones the search no longer ends after eight full machines, since it could then end before it has come to its own zone.

## The cost

Where many machines are full, a result is sent to each of them before it is saved or refused.

## The test

`test_a_result_is_saved_in_another_zone_however_many_of_that_zones_nodes_are_full`.
