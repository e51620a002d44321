# A slow stop destroyed the next machine of that name

## How it showed

A stop command was still retrying when the scaler started a new machine under the same name. It deleted that one, with an actor on it.

Found by a black-box test of the scaler.

## The cause

A name was free again as soon as the cluster did not list it.

## The fix

A name is taken for as long as its stop command runs. That command is killed with the scaler, whose successor would not know of it.
The first version used a parent-death signal, and an independent test showed that a script's children outlived that. The whole process group is now killed.

## The cost

A stop that is cut short by the scaler's death is repeated only if the cluster still lists that machine's node.

## The test

`a_name_is_not_given_out_again_while_its_stop_is_running` in `cli/scale/tests.rs`, and `tests/fixed_issues/late_stop_destroys_the_next_machine_of_that_name.py`.
