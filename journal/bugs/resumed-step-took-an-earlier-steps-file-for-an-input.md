# A resumed step mixed two versions of a file that an earlier step had written

## How it showed

A command drew a sample and then scored it in a named run. Its next life drew another sample, and adopted the scores of the old one.

Found by a black-box test of resumed runs.

## The cause

A file counted as the run's own only if it was newer than the driver's process.

## The fix

In a submitted job, it counts if it is newer than the command.

## The cost

Tasks that read what an earlier step wrote run again, unless they say `resume=True`.

## The test

`test_a_step_does_not_adopt_what_a_failed_step_has_read[named]` in `tests/operations/test_steps_of_a_command.py`.
