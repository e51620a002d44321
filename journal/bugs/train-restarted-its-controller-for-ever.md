# Train restarted a crashing controller for ever

## How it showed

With `max_failures=0`, training started again and again, and `fit` never returned.

Found by an independent test of the fixes to the writers and libraries.

## The cause

The controller had `controller_failure_limit` restarts, and the default of that is endless.

## The fix

Unless that limit is finite, the controller has `max_failures` restarts.

## The cost

With the default `FailureConfig`, the death of the controller's node ends the run.

## The test

`tests/fixed_issues/hang/train_restarts_for_ever_when_its_controller_crashes.py`.
