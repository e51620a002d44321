# A result was not computed again while its creator was only silent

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

At first the driver did this only for a record that it had a ref to, that had no refs inside, and whose task's inputs it kept.
It now keeps a provisional record (`owner/objects/provisional.rs`) for an input that the creator has freed, and for a result that
only another process reads. It does not register those with the creator, and it cancels the tasks that read them as soon as the
creator is back or dead. The refs inside a result are those of the first result, since the digest is the same, so they need no new count.

A run in a silent creator's place may fail only because of the silence. So its failure never makes the driver forget the task.

The same work showed that a dead creator's chain was lost for good if some process that was no heir had a ref to one of its
inputs. The driver then had that input's record as a borrower, and did not make it again. It now takes that record over too.

**One case is open.** A run that has failed is not repeated during the same silence, because a task that always fails would be run
without end. Nor can the driver call the loss final while the creator may come back with a copy.

## The cost

A task can run once more during a partition, and again if its creator then dies, even if it has failed meanwhile. The new copies of
a returned result stay until the creator is back or is known to be dead.

## The test

`test_a_returned_result_is_computed_again_while_its_creators_machine_is_silent`,
`test_the_end_of_a_returned_chain_is_computed_again_while_its_creators_machine_is_silent`,
`test_returned_items_are_computed_again_while_their_creators_machine_is_silent`, and `staged_faults/reruns.rs` for a creator
that comes back or dies, a reader that is a worker, and refs inside.
A stand-in that crashes is in `tests/fixed_issues/crashed_stand_in_is_not_tried_again.py`.
