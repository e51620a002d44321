# A returned result's lineage reaches the heir late, or never

## How it showed

In [the black-box check](../runs/check-after-the-fixes.md), a task returned refs to the results of its deterministic children,
and its node was killed. Once their copies were gone too, those results were lost for good, and not computed again.

## The cause

A worker sends the lineage at the tick after the heir has accepted the records, so a crash in those 250 ms loses it. And
`task_to_save` leaves out a task that is running again at that tick, after which `send_lineage` never tries it again.

## The fix

It is not fixed, and no fix has been tried. The lineage should be at the heir before the outer result counts as saved, and a
task that is running again should stay among those that have yet to be sent.

## The cost

Such a result relies on its copies alone. With two copies, it is lost only if both go before a repair.

## The test

`crash_just_after_a_return_loses_the_lineage.py` and `result_returned_during_its_rerun_has_no_lineage.py`, in
`tests/known_issues/loss/`, are expected to fail.
