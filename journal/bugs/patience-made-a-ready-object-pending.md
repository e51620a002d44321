# With patience, a ready object became pending again

## How it showed

A patient driver had been told that a result was ready. 18 s into a partition, `wait(timeout=0)` listed it as not ready, with no error. That breaks promise 3.

Found by the black-box check (`ready_stays_ready`), in its first run with a patient job.

## The cause

`wait` leaves an object out of its ready list once its loss has been noticed, and relies on raising that loss before it returns.
Patience held the error back, so a `wait` whose timeout ended returned the object among the pending ones.

## The fix

An object that has been ready stays so for as long as patience holds back the news of its loss. It is saved, and a `get` of it waits.
The same holds for the lost pieces of a task with several results. Raising the error at the timeout would also have kept the promise, but would have ended every polling loop in a patient job.

## The cost

None was measured. Only a failed record takes the new branch.

## The test

`test_a_ready_object_does_not_become_pending_while_its_loss_is_held_back` in `tests/faults/test_patience.py`. It has no case of lost pieces.
