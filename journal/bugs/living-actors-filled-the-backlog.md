# Living actors filled the backlog

## How it showed

With eight restartable actors of 100 MiB each and no unfinished task, `.remote()` raised `BackpressureError`.

Found by the independent review of a92818d.

## The cause

A constructor stays unfinished while its actor lives, and the arguments that it keeps for a restart counted against the
backlog.

## The fix

A constructor leaves the backlog when it first succeeds.

## The cost

None.

## The test

`test_the_arguments_of_living_actors_do_not_fill_the_backlog`.
