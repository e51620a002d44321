# News of a worker's death overtook its calls

## How it showed

A worker behind a slow, full link made 20 calls and killed an actor, and was then killed itself. Its method succeeded, but no call ran, and the actor lived on.

Found by a black-box test of the fix for workers behind a long queue.

## The cause

The probes that overtake a backlog also reported deaths, and a dead sender's packets are discarded.

## The fix

Such a probe's report of a death is ignored. That news comes in order, behind the packets.

## The cost

None.

## The test

`tests/fixed_issues/news_of_a_death_overtakes_the_workers_calls_and_kill.py`.
