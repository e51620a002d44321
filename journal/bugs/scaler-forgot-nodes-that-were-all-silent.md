# The scaler forgot living nodes if all of them were silent

## How it showed

A scaler that ran as another user saw an empty listing. If all the pool's nodes were silent at once, it had them forgotten.

Found by reading the scaler.

## The cause

A back end lost its credit only by denying a working node's machine in the same look.

## The fix

A missing name proves an end only if the back end lists a working node's machine, or has listed this one and never denied it while it worked.

## The cost

A scaler that starts after all its machines have vanished does not forget them. They expire after an hour, or by `treadle forget`.

## The test

`a_node_is_forgotten_only_if_it_is_silent_and_its_machine_has_ended` in `cli/scale/tests.rs`. It used to demand that a first, empty listing be believed.
