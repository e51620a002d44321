# The scaler never stopped a machine whose start had failed

## How it showed

A start command made a machine and then failed. The machine ran on.

Found by a black-box test of the scaler.

## The cause

A failed start was taken to have made nothing.

## The fix

Such a machine is stopped at `--start-timeout`, unless it has joined or is started again. Stopping it at once could hit a node that was about to join.

## The cost

None.

## The test

`a_machine_whose_start_failed_is_stopped_unless_it_joins_after_all` in `cli/scale/tests.rs`.
