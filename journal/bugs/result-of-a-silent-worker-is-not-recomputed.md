# A result is not computed again while its creator is only silent

## How it showed

A machine lost power. It had a result's only copy, and the worker that had submitted the result's task. Reads of the result
got an error that was not final, until the machine was started again.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The driver has the task, but it runs a replacement only for a record that it owns. It inherits a record only when the creator is
proved dead, or has been silent for an hour.

## The fix

None has been made. If the driver ran the task meanwhile, a creator that came back would know another attempt than the driver
does, and would have the new copies deleted as orphans. The driver would also have to own the inputs that the creator had freed.

## The cost

None so far.

## The test

`tests/known_issues/hang/result_of_a_silent_worker_is_not_recomputed.py`, which is expected to fail.
