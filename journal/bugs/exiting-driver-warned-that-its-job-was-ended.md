# An exiting driver was warned that the cluster had ended its job

## How it showed

A driver that called `os._exit` printed that it had been out of touch for so long that the cluster had ended its job. It had
never been out of touch.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Such an exit sends its last report on a connection of its own, and waits for a receipt. The node that takes the report ends
the job, and tells the driver so if the driver's link carries another packet meanwhile. Only a driver that had said goodbye
kept quiet about that, and this one had not. A driver that moved also forgot its goodbye.

## The fix

This exit says goodbye too (`py/session/connect.rs`), and a goodbye outlasts a move (`owner/session/link.rs`).

## The cost

None.

## The test

`test_a_driver_that_exits_at_once_is_not_told_that_the_cluster_has_ended_its_job` in `tests/faults/test_job_endings.py`, and
`a_driver_that_moves_after_its_goodbye_is_not_warned_that_its_job_has_ended` in `owner/session/tests.rs`.
