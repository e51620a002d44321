# Retries of unrelated owners queue at the quarantine gate

## How it showed

A node died while it ran a task for each of ten owners, and each task could run on only one other node. The last retry began after 46 s. Found by a black-box test of retries.

## The cause

The gate opens one node in each step for the whole cluster.

## The fix

**This is open, and nothing was built.** The gate could open twice as many nodes after each step in which none died. But tasks that are tied to different nodes say nothing about each
other, so two that kill their nodes could then start together and destroy both copies of an object. That is worse than a late retry.

## The cost

None.

## The test

`tests/known_issues/promise/retries_of_unrelated_owners_queue_at_the_quarantine_gate.py`, which is expected to fail.
