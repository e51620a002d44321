# A borrower's 30 s begin again if the owner dies while its task waits for a silent input

## How it showed

In seed 20002072 at d5756aa3, a driver waited for over 30 s for a worker's task. An input of that task was lost with one
node, and the worker with another 15 s later.

Found by the simulator.

## The cause

An owner tells its borrowers that a task is blocked only when it has given up on the input. Until then they know of no
fault, and so count from the owner's own silence.

## The fix

This is still open. A shorter wait for the owner would make a harmless pause give errors. The owner would have to tell
its borrowers as soon as an input is suspect, and since when, and each of them would have to tell its own. That was not
built.

## The cost

None.

## The test

The staged test `the_death_of_an_owner_whose_task_waits_for_a_silent_input_does_not_restart_the_wait_of_its_borrowers`,
which is expected to fail.
