# A result got no further copy if only its subtask called the actor

## How it showed

A generator, or a task that had unpickled a handle by hand, passed that handle to a subtask. With `copies=1`, its result was lost with one node after the actor's end.

Found by a black-box test of the fix for results that rest on actors.

## The cause

Only a call counted as a use of the actor.

## The fix

Passing the handle to a task counts too.

## The cost

Such a result needs room for two copies.

## The test

`generator_whose_subtask_used_an_actor_gets_no_copy.py` and `hand_pickled_actor_passed_to_a_subtask_gets_no_copy.py` in `tests/fixed_issues`.
