# A drain and its job waited for each other

## How it showed

A submitted job on a draining node tied an actor to that node by its label, and hung for the drain's whole timeout.

Found by a black-box test of drains.

## The cause

A selector failed only if its nodes were dead, although a draining node never takes work again.

## The fix

It fails for a draining node too, as hard affinity does.

## The cost

None.

## The test

`tests/fixed_issues/drain_and_the_job_that_it_waits_for_deadlock.py`.
