# An actor that was replaced during a pause lost what it had put

## How it showed

An actor with `max_restarts` put two values and gave their refs to another actor. Its node was paused until it had been
restarted elsewhere. When the node went on, both values were lost for good, although no process had crashed.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The owner told the old instance's node to kill it. It did the same to a constructor that it had stopped waiting for. The
simulator's oracle excused the death of any actor's process.

## The fix

Only a user's `kill` kills an actor's process. Any other instance that must stop is halted, and exits when it has handed
over. The oracle excuses only an actor that its program has killed or asked to exit.

## The cost

`HaltActor` is a new message. A replaced instance keeps its memory until its calls, and the tasks whose refs it has passed on, have ended, and native
code that it is running stops only when the process exits.

## The test

`test_an_actor_that_was_replaced_during_a_pause_hands_over_what_it_put` in `tests/faults/test_actor_faults.py`.
