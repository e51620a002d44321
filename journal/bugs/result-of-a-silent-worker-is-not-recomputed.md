# A result is not computed again while its creator is only silent

## How it showed

A machine lost power. It had a result's only copy, and the worker that had submitted the result's task. Reads of the result
got an error that was not final, until the machine was started again.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The driver has the task, but it runs a replacement only for a record that it owns. It inherits a record only when the creator is
proved dead, or has been silent for an hour.

## The fix

Once the creator has been given up on, the driver runs a replacement without owning the record. The new copies serve the driver
and those who ask it. No standby record names them, so a creator that comes back simply has them deleted as orphans, and a
reader that then misses them asks that creator.

**The rest is open.** The driver does this only for a record that it has a ref to, that has no refs inside, and
whose task's inputs it keeps. To make a freed input again it would have to own that input. If it only borrowed it, a creator
that came back would call it freed, the replacement would fail, and the driver would forget a task that it may need later.

## The cost

A task can run once more during a partition, and again if its creator then dies. The new copies stay until the creator is back
or is known to be dead.

## The test

`test_a_returned_result_is_computed_again_while_its_creators_machine_is_silent`,
`test_returned_items_are_computed_again_while_their_creators_machine_is_silent`, and `staged_faults/reruns.rs` for a creator
that comes back. The rest is shown by
`tests/known_issues/hang/result_of_a_silent_worker_is_not_recomputed.py`, which is expected to fail.
