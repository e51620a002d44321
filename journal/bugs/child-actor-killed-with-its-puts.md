# An actor that ended with its owner lost its puts

## How it showed

An actor created another, and the driver had a handle to that child. When the parent's last handle was dropped, the child's
saved puts were lost for good, although nothing had crashed.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A node killed the process of every actor whose owner had died, also if that owner had only exited.

## The fix

The node halts such an actor instead. The actor still ends at once, but its process hands over before it exits. If that process
has been given up on as frozen, its resources come free at once.

## The cost

The process outlasts the actor until it has handed over, and until the tasks that its finished calls submitted have ended.

## The test

`test_an_actor_that_ends_with_its_owner_hands_over_its_puts`.
