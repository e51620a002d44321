# A cancellation was lost if it arrived during a finalizer

## How it showed

A task was cancelled while it ran a `__del__` method. It printed "Exception ignored", and went on for ever.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A task is interrupted only once, and Python discards an exception that is raised in a finalizer.

## The fix

A worker's `sys.unraisablehook` notices that the interruption was discarded, and the next signal raises it again.

## The cost

None. A task that replaces the hook is interrupted only once, as before.

## The test

`test_a_task_that_is_cancelled_while_it_runs_a_finalizer_is_interrupted`.
