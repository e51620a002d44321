# The registry handed over to a voter that had just died

## How it showed

Found by the simulator's seeds 208000000339 and 208000000395. One of three voters lost power, and another was drained a second
later. The two that ran were a majority, but the registry never answered again, and the drain never ended.

## The cause

The leader chose itself and the dead node as the next voters, since that node had been heard within 2 s. Joint consensus needs a
majority of the incoming voters for every entry, including the one that would end it.

## The fix

Having chosen the next voters, the leader pings them, and goes on only once most of them have been heard since the choice. The
simulator now allows a recovery only if most of the listed voters are really dead.

## The cost

One more round trip for each change of voters. If most of the incoming voters die within the next round trip, the registry still
needs `treadle recover-names`.

## The test

`a_voter_that_drains_does_not_hand_over_to_one_that_has_just_died`, among the simulator's staged faults.
