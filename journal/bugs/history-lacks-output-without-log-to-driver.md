# The history lacked what tasks printed with log_to_driver=False

## How it showed

`treadle logs --job` had none of the tasks' output.

Found by the independent review of a92818d.

## The cause

The driver collects the output for the history, and workers sent it none.

## The fix

Workers always send their lines, and the driver decides whether to show them.

## The cost

Such jobs send rate-limited lines to their drivers, as other jobs do.

## The test

`test_the_history_has_what_tasks_printed_although_the_driver_did_not_show_it` in `tests/faults/test_job_endings.py`.
