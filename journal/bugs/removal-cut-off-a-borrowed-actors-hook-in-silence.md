# A group's removal cut off the hook of an actor that a borrower had dropped, in silence

## How it showed

A process that had not created an actor left it a long call and dropped its last handle. The actor's group was removed. No hook ran, and the job succeeded.

Found by a black-box test of the actors.

## The cause

An actor that still has a handle owes no hook when its group is removed. A borrower's unfinished call keeps a ref, which the creator took for a handle.

## The fix

The creator asks the borrowers whether they have handles or only calls (`owner/actors/removals.rs`). The job now fails and names the actor, as it does when the creator drops the handle.

## The cost

One question to each borrower of an actor with a hook. The hook still cannot run, since a removal gives a call only 5 s. A handle that is dropped before the question arrives counts as dropped before the removal. A silent borrower counts as having its handle.

## The test

`test_a_hook_that_a_removal_cuts_off_fails_the_job_if_a_borrower_had_dropped_its_actor`, in `tests/objects/test_dropped_actors.py`.
