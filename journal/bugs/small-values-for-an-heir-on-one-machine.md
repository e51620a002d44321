# Small values that were stored for an heir had both copies on one machine

## How it showed

A worker returned refs to small results, and the caller asked for their standby records while one of two machines was full.
If that was the worker's own machine, both copies went to the other, and the worker gave up its own values. Powering the
other machine off then lost them although their owner lived. If the other machine was full, both copies stayed beside the
worker, and the caller lost the values with the worker's machine.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A value that is saved already cannot wait or fail, so its commit makes do with any nodes. The creator treated the result as
two copies on two machines.

## The fix

The creator looks at where the copies are. If one machine has them all and the cluster has another, or if there was no room
at all, it deletes the copies, keeps the value, and sends it to the heir inside the standby record. It never gives up a value
for copies that are all on another machine.

A record with several values, such as a task with `num_returns=2` or a run of puts, was left out at first, because a borrower
read such values only from their creator or from a store. They now travel too, as `Outcome::Values`, and go with the inputs
of each task that reads one of them.

## The cost

While no second machine takes copies, an heir keeps such values in its memory beyond its usual limit. Each node that runs a
reader of such a record is sent all of its values. `Outcome` and the encoding of `Sources` have a new case.

## The test

`test_small_values_go_to_their_heir_when_no_second_machine_has_room_for_them` and
`test_an_owner_does_not_give_up_its_small_values_for_copies_that_are_all_on_one_other_machine` in
`tests/faults/test_two_machines.py`. `test_several_small_values_of_one_record_go_to_their_heir_when_no_second_machine_has_room` is
there too.
