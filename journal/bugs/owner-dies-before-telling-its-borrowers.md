# A borrower's 30 s begin again if the owner dies while its task waits for a silent input

## How it showed

In seed 20002072 at d5756aa3, a driver waited for over 30 s for a worker's task. An input of that task was lost with one
node, and the worker with another 15 s later.

Found by the simulator.

## The cause

An owner tells its borrowers that a task is blocked only when it has given up on the input. Until then they know of no
fault, and so count from the owner's own silence.

## The fix

As soon as an input is out of reach, the owner tells its borrowers that the task is *delayed*, and since when
(`owner/tasks/delays.rs`). Their own tasks are then delayed too. If the owner is silent 26 s after the input was last good,
the waiters get an error that is not final. An owner that answers has blocked the task or ended the delay by then.

A shorter wait for the owner would have been simpler, but would make a harmless pause give errors.

## The cost

There is one new message, `RecordDelayed`. While any fault lasts, a process that has borrowers looks over its records once a
second.

## The test

The staged test `the_death_of_an_owner_whose_task_waits_for_a_silent_input_does_not_restart_the_wait_of_its_borrowers`. It now
tries 15 moments for the second death, and chains of tasks through two and three owners. The test beside it checks that two
harmless pauses still cause no error.
