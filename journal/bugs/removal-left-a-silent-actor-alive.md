# The removal of a group left its silent actor alive

## How it showed

A trial of Tune's ran Train, and the trial's node froze. The new trial waited for ever for its workers' resources.

Found by a tester of placement groups.

## The cause

Tune ends a failed trial by removing its group. Only an actor's node ended it for that, and this one was silent. The old trial thus still counted as
running, so its workers on healthy nodes were not [superseded](retry-waited-for-its-grandchilds-gpu.md).

## The fix

An owner ends an unreachable actor whose group has been removed.

## The cost

None.

## The test

`test_a_silence_ends_what_superseded_ancestors_have_left_and_costs_no_other_state_or_place`.
