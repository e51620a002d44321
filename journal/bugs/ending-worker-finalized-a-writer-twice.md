# A worker that ended called a writer's finalizer twice

## How it showed

A writer let go of an inner writer as it was closed. The inner one then wrote its ending twice.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The worker called each open writer's `__del__` itself, and Python called it again when the object was freed.

## The fix

The worker keeps those objects for as long as it lives.

## The cost

None.

## The test

`test_a_worker_that_ends_calls_a_writers_finalizer_only_once`.
