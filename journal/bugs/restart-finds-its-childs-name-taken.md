# A restarted actor finds its child's name taken

## How it showed

An actor with unlimited restarts created a named actor in its constructor. Its node was paused for 19 s, or its machine
was lost. The restart raised `ActorAlreadyExistsError`, and the actor was dead for good. A task with retries failed in
the same way.

Found by an independent tester of the core.

## The cause

A name is freed when its actor's owner is proved dead, but the owner is replaced after 15 s of silence.

## The fix

This is still open. Two ways were weighed. Freeing the name on a silence would give two living actors one name after a
heal. Treating the refusal as a transient loss would have the restart wait for a lost machine for an hour, and after a
pause it would race with the end of the old instance.

## The cost

None.

## The test

`tests/known_issues/promise/restart_finds_its_childs_name_taken.py`.
