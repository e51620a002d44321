# An actor that exited in good order dropped accepted work

## How it showed

Calls and tasks that an actor had submitted before `exit_actor`, or before its last handle was dropped, never ran or were stopped. A call that had
returned before `__ray_terminate__` failed if its result took more than 4 s to be stored.

Found by the independent review of a92818d.

## The cause

An actor's worker exited as soon as it was idle, and its node killed it after 5 s. Its clean-up ran after its handover. A caller waited
only 4 s for the answers of an instance that had ended.

## The fix

A worker now winds its program down first, then waits for the tasks and calls that it submitted, and then hands over. It gives up its
slot while it waits. The node never kills it. User code that takes more than 25 s is halted, and the handover goes on.
The node tells an ended instance's callers that it will answer every call, and they then wait for as long as that node answers.

## The cost

An actor's process can outlast the actor. The protocol has the new message `CallsWillBeAnswered`.

## The test

The tests of actors in `tests/objects/test_orderly_exits.py`.
