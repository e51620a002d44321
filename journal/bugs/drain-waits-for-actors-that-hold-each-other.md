# A drain waits for actors that only hold each other

## How it showed

Two tasks on one node each created an actor elsewhere, and each actor kept the other's handle. A drain ended both tasks, and
then failed. Its node stayed up, and nothing was lost.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Each worker stays for an actor whose handle another owner's actor has borrowed. It can rule out
[a cycle among its own actors](drain-waited-for-unreachable-actors.md), but it cannot see who needs another owner's.

## The fix

This bug is open, and no fix was built. It needs the owners to trace their refs together, while handles are in transit between
them. A mistake there would kill an actor that is needed, which is worse than the wait.

## The cost

None.

## The test

`tests/known_issues/hang/drain_waits_for_actors_that_hold_each_other.py`, which is expected to fail.
