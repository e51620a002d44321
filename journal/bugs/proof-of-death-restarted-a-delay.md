# A proof of death began a task's delay again

## How it showed

In seed 100000000020 a waiter had no answer for 30 s. Its task waited for a second task, whose input's creator was silent for 15 s and then proved dead.
Two seconds later the second task's owner was lost too.

Found by the simulator.

## The cause

An owner tells its borrowers since when a task's input has been out of reach. It forgot the start of a silence that had ended in death, and told them "since now".

## The fix

It counts from its first question to the driver about that input, if that was earlier.

## The cost

None.

## The test

That seed, in `the_first_seeds_with_placement_groups_keep_every_promise`.
