# The scaler ignored tasks with soft affinity

## How it showed

A task that preferred a drained node waited for ever, and no machine was started.

Found by a black-box test of the scaler.

## The cause

The backlog left out every task with a node affinity.

## The fix

A soft preference keeps a task out of the backlog only while the preferred node can take it.

## The cost

None.

## The test

`tests/fixed_issues/scaler_ignores_tasks_with_soft_affinity.py`.
