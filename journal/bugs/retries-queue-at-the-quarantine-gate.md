# Retries of unrelated owners queue at the quarantine gate

## How it showed

A node died while it ran a task for each of ten owners, and each task could run on only one other node. The last retry began after 46 s. Found by a black-box test of retries.

## The cause

The gate opens one node in each step for the whole cluster.

## The fix

[Each lost node's work has one trial of 2 s](../quarantine.md), after which all of it may start.

## The cost

Two tasks that kill their nodes, and that were not in the trial, can start together.

## The test

`tests/fixed_issues/retries_of_unrelated_owners_queue_at_the_quarantine_gate.py`.
