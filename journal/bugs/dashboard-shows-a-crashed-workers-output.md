# A plain dashboard link showed what a crashed worker had printed

## How it showed

A task printed a password and aborted. `/overview` listed the failure with that line, for a link without `--details`.

Found by the independent review of a92818d.

## The cause

The reason for a worker's end quotes its last output, and `count_if_failed` copied the whole reason into an incident.

## The fix

The incident keeps how the worker ended, and leaves out the quotation. The job's own error still has it.

## The cost

None.

## The test

`test_a_plain_dashboard_link_does_not_show_what_a_crashed_worker_printed` in `tests/operations/test_local_strangers.py`.
