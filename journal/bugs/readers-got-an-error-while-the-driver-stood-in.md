# Readers got an error just as the driver began to make a silent worker's result again

## How it showed

A task returned the ref of a subtask with `copies=1`, and that node was paused. After 15 s a plain `get` raised a transient
`OwnerDiedError`, and the value could be read 0.3 s later. If the driver had submitted the subtask, the `get` just returned.

Found by a test of real nodes under pauses, in the recovery of results that workers own.

## The cause

`recovery` asked twice whether a record can be computed again. The decision to rerun counted the tasks that the driver can run in
a silent creator's place. The decision to declare a loss counted only the driver's own tasks.

## The fix

Both ask `can_be_made_again`. So the waiters of any record that is being computed again get no error before `LOSS_DEADLINE`,
whoever created it. A stand-in that fails has the record examined again, and its waiters are told then.

## The cost

If the stand-in is slow, the error comes after 20 s and not after 15 s. A reader that first asks later in the silence waits up
to 10 s. Both are as for the driver's own results.

## The test

`a_reader_gets_no_error_while_a_silent_creators_chain_is_computed_again_in_time` in `staged_faults/reruns.rs`.
`a_reader_is_told_in_time_if_a_run_in_a_silent_creators_place_fails_or_does_not_end` checks that the deadline still holds.
