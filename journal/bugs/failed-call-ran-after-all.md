# A call that had failed for want of a thread ran after all

## How it showed

A threaded actor could start no more threads. A call raised "can't start new thread", and later changed the actor's state
all the same. The actor also ran one call fewer at once from then on.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The call was queued, and its thread was counted, before the thread was started.

## The fix

The thread is started first.

## The cost

None.

## The test

`test_a_call_that_fails_for_want_of_a_thread_does_not_run_and_costs_no_thread` in `tests/actors/test_actor_resources.py`.
