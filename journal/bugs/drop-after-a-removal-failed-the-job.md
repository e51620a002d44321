# A handle that was dropped just after its group's removal failed the job

## How it showed

A function removed the group of a busy actor with a hook, and returned, which dropped the handle. That is a kill, yet the submitted job failed for the hook.

Found by a black-box test of the actors.

## The cause

The creator counted the handles only once the node had reported the removal.

## The fix

The remover first tells each creator which of its actors' handles it has. That message goes ahead of its later releases. The list comes from Python, since the core's counts include refs whose release is still on its way.

A handle that another process drops within that same round trip still counts as dropped before. That can fail a job, and remains a known issue.

## The cost

Each handle has an entry in a table, and a removal walks it. The protocol has the new message `HeldAtRemoval`.

## The test

`tests/fixed_issues/removing_a_group_and_then_dropping_its_actor_fails_the_job.py`.
