# A clone joined while its original was paused

## How it showed

A clone that had been refused was started again, as the systemd unit does every two seconds. It got in during a pause of 6 s of its
original, which was declared dead, lost its actors and exited.

Found by an independent tester of operations.

## The cause

[The seed dialled the member of that name](clone-had-its-original-declared-dead.md), and took 3 s of silence for proof that it had been replaced.

## The fix

The joining node needs proof instead: the seed dials the address, and must reach the joining node itself (`reached_at_own_address`).

## The cost

A replacement cannot join while its name still leads the seed to the old machine. It exits with an error after ten seconds, and its
supervisor tries again. The request `Dial` and its reply have changed.

## The test

`test_a_clone_cannot_join_while_its_original_is_paused`, in `tests/faults/test_same_names.py`.
