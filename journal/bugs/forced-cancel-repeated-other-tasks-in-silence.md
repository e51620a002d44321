# A forced cancellation repeated other tasks in silence

## How it showed

Every tenth of 1,000 short tasks was cancelled by force. Some of the others ran twice, with no warning, and REPEATED stayed at 0.

Found by a check of clients' records against the promises of the core.

## The cause

A worker that has been sent several tasks is halted and kept, in case they have left dependents. Its other tasks were queued again, but only a worker's exit announced which of them had begun.

## The fix

A halted worker says which attempt it began last. Each task up to that one is announced as a repeat, as after an exit.

## The cost

None.

## The test

`tests/fixed_issues/forced_cancel_repeats_other_tasks_in_silence.py`.
