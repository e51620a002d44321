# A call that was made after `kill` reached the old instance

## How it showed

A task called `kill(no_restart=False)` and then a method, and the call ran on the killed instance or failed.

Found by the independent review of a92818d.

## The cause

The caller marked as ended only the instance that it knew of, which was none before its first call. The owner went on
naming the killed instance until the node reported its end.

## The fix

The owner publishes `Starting` as soon as it hears of the kill, and then answers the request. The caller holds its calls
until that answer.

## The cost

`KillActor` carries a request's id, and `KillHeard` is a new message.

## The test

`test_a_call_that_is_made_after_kill_runs_on_the_next_instance`.
