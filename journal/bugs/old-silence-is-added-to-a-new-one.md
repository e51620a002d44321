# A silence that has ended is added to the next

## How it showed

In [a run of the check](../runs/check-by-testers.md), a driver had errors that are not final 21 s after a pause of all nodes had begun. That
pause lasted 10 s, and 6 s of packet loss came 4 s after it. Two spells of packet loss 3 s apart once gave the like.

Found by the black-box check.

## The cause

A driver remembers who was silent when it moved, or when its node answered again, so that a second move does not restart a deadline.
It kept those dates if the second move came within 8 s, although the endpoint had been healthy in between. A new silence was then dated
from the old one's start. A staged sequence shows this, and it fits the times of those runs. They were not reproduced on real processes,
nor in 1,000 simulated runs with the same two faults, so it is not proved to be their cause.

## The fix

The date is dropped when a packet comes from an endpoint that the node does not list as unhealthy.

## The cost

None.

## The test

`two_short_silences_of_the_holders_are_not_counted_as_one_although_the_driver_moves_during_each`, among the staged faults.

At 4f8b5c53, four nodes on two machines were paused for 9.7 s under load, and 0.5 to 3.7 s later one machine lost large packets for 6 s, in one
direction or both. Eleven such rounds with a local driver and eleven with a remote one gave no error.
