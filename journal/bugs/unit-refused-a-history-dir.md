# The systemd unit refused a `--history-dir`

## How it showed

A node whose `OPTIONS` had `--history-dir` exited at every start, because that option was given twice.

Found by an independent tester of the fixes.

## The cause

[An earlier fix](shutdown-waited-for-a-crashed-machine.md) had put the option in the unit itself.

## The fix

The last `--history-dir` counts.

## The cost

None.

## The test

`test_the_units_options_may_name_another_folder_for_the_history`, in `tests/operations/test_deploy.py`.
