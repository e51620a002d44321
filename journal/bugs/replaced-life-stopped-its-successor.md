# A replaced life stopped the life that had replaced it

## How it showed

A life that was cut off reached `init` after its successor. When the partition healed, the job ended as stopped, with retries left.

Found by a black-box test of submitted jobs.

## The cause

A run's lives were ordered by when their drivers connected, and a job's lives by their numbers.

## The fix

A run's life carries the number of its command's life. One that follows a later life of the same job is dropped from the run, and its driver is stopped.

## The cost

A driver's record has one more field. Older records open as they are.

## The test

`tests/fixed_issues/promise/replaced_life_stops_the_life_that_replaced_it.py`, and `a_replaced_command_does_not_take_the_run_from_its_successor` in `protocol/resume.rs`.
