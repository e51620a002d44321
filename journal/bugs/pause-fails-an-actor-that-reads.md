# A long pause fails an actor that reads meanwhile

## How it showed

An actor with default options called `get` in its constructor while the object's only holder was paused for 24 s. The actor
died for good. In a call, the error became the call's result. Nothing had died, and nothing was lost.

Found by an independent tester of the core.

## The cause

Code that lets a transient error escape is run again only if it may be retried, and by default an actor's code may not.

## The fix

Both ways of hiding the pause break a promise. Running the code again repeats effects that must happen at most once.
Keeping the `get` waiting breaks promise 4, by which it has its bytes or an error within 30 s. So the code still fails, and
`max_restarts`, `max_task_retries` or a loop round the `get` avoid that.

What was wrong is what the error said. The call raised an `ObjectLostError` whose `is_final` was true, about an object that was safe, so a
program gave its data up. Now **a final `ObjectLostError` always means data that is lost for good.** Such a call, or a task with no
retries, fails with `TaskInterruptedError`, and such a constructor with `ActorDiedError`. The `is_final` of both is false.

Only setting `is_final` to false was weighed first. The documented loop gets the same ref again after every `ObjectLostError` that is
not final, and this ref keeps its error, so that loop would never have ended.

## The cost

`except ObjectLostError` no longer catches the outcome of such a task. The loss is its `cause`.

## The test

`test_the_waiters_of_blocked_tasks_get_a_non_final_error_and_later_the_outcome` in `tests/faults/test_transient_losses.py`.
