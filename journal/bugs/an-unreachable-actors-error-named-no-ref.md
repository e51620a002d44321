# An unreachable actor's error named no ref

## How it showed

The message of `ActorUnreachableError` named the actor, but not the ref that was waiting for it.

Found by the independent review of a92818d.

## The cause

It had a message of its own, unlike the other lost errors.

## The fix

The message names both.

## The cost

None.

## The test

`test_the_error_for_an_unreachable_actor_names_the_ref` in `tests/api/test_task_errors.py`.
