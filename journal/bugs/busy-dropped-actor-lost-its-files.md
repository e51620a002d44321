# An actor without a hook that was dropped in a long call lost its confirmed rows

## How it showed

A writer with no `__ray_shutdown__` had confirmed its rows, and was dropped in a call of over 5 s. The end of its job or of its group left its file empty, and the job succeeded.

Found by a black-box test of the actors.

## The cause

Only the main thread flushed the files, after the last call had returned.

## The fix

[A later design](../debts.md) has replaced this fix.

Another thread flushes them before the call is cut short. The driver asks for that as the job ends. To fail the job instead would refuse the many programs that leave an endless call behind and have no files.

## The cost

The job's end waits up to 5 s for the flush.

Flushing before a removed group's halt was tried and undone. A worker cannot tell a dropped actor from a killed one, and an independent test showed a killed one's buffer to overwrite its successor's file.

Other cases stayed open too. See [the removal](removal-cut-a-dropped-actor-short-unflushed.md) and [what a flush cannot save](flush-that-could-not-save-a-file-was-silent.md). A call that holds the GIL keeps the flush from running. Files are not closed, since the call may still write to them, so a compressed one has no ending. And an actor on a silent node cannot be asked, while the driver does not know whether it has files.

## The test

`test_an_endless_call_does_not_cost_a_dropped_actor_its_confirmed_rows`, in `tests/objects/test_dropped_actors.py`.
