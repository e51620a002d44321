# A restarted actor finds its child's name taken

## How it showed

An actor with unlimited restarts created a named actor in its constructor. Its node was paused for 19 s, or its machine
was lost. The restart raised `ActorAlreadyExistsError`, and the actor was dead for good. A task with retries failed in
the same way.

Found by an independent tester of the core.

## The cause

A name is freed when its actor's owner is proved dead, but the owner is replaced after 15 s of silence.

## The fix

A new start now waits while the name's owner is silent, as it does for any transient loss. That is enough for
an actor whose node was only paused. A task that fails for the name before its woken attempt has been halted
[runs once more when that process has gone](drain-killed-an-actor-for-its-own-names.md).

**Still open:** both wait for a lost machine, and neither waits for the name of a silent process's group.

Giving the name to the new attempt was built (92f54787) and undone. The driver kept the attempts on whose behalf each name was taken,
and freed a loser's names when its rival failed for want of one. But an attempt that loses runs on after a pause. It found the new actor
by name and added its own numbers, so a sum was silently wrong. Refusing the loser's look-ups would not be enough, since a shared actor can
look the name up for it, and a program may use the name as a lock. Waiting for the loser to end could wait for ever.

## The cost

None.

## The test

`tests/known_issues/promise/restart_finds_its_childs_name_taken.py`, and for a pause `tests/faults/test_names_of_earlier_attempts.py`.
