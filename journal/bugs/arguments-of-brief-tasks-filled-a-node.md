# The arguments of brief tasks filled a node

## How it showed

A function that had always been brief was given 90 kB arguments, and got stuck. Its node then held 36 MiB of queued
arguments for each slot, which is enough to get a small node killed.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

An owner sends a node enough tasks to cover a round trip, which is 400 brief tasks for each slot, whatever their size.

## The fix

A task counts for at least 4 µs of work for each KiB of its arguments and small inputs, so a slot has about 2 MiB
queued at most.

## The cost

Very brief tasks with large arguments are sent in smaller batches.

## The test

`test_the_arguments_of_brief_tasks_that_get_stuck_wait_in_their_caller` in `tests/faults/test_small_memory.py`.
