# A result that needs an ended actor is not computed again

## How it showed

In storm 5034002229 at 2f53c228, a rerun was given the handle of an actor whose every handle had been dropped, and its call failed.
On real processes, a result whose task had called such an actor ends in a final `ObjectLostError` once its only copy is destroyed.

Found by the simulator.

## The cause

A finished task [keeps no actor alive](input-with-an-actors-handle-is-not-kept.md), because a program counts on an actor's end to free
its resources.

## The fix

**Nothing has changed. One fix was built and failed, and the loss is one that [the promises](../../docs/promises.md) already allow.**

**What was built.** A finished task kept its refs to actors, so that an actor lived for as long as a result that may need it. The
result was then computed again. But two programs that meet no fault, and that had worked, did not. One made 30 actors in turn, passed each
to a task, dropped the handle and kept the result. It was left with 31 workers and not 1, and none of the 30 files that the actors had
written was flushed. The other did the same twice with the only GPU, and hung in its second round. Lending such an actor's resources
would cure only the hang.

**Why the promises allow it.** They allow the loss of data that cannot be computed again, when its one copy was the user's choice or
when all its copies were destroyed before a repair was due. The case needs one of those two, so the only question is whether this result
can be computed again. It is not a function of its task's arguments: it also depends on the actor's state at the moment of the call. The
promises say that an actor's state has no copy and is lost with its process, and that an actor's result cannot be computed again. What
must be computed from such a result cannot be either. That an orderly exit "loses nothing" concerns the objects that an actor owns, and
those are handed over.

**Why no design avoids it in general.** Let the actor answer with fresh random bytes, and let the task return them. Once the actor has
ended, those bytes exist only where they have been copied to. A design that could still produce them would have kept a further copy of the
result, and the same case arises when that copy is destroyed too. Treadle cannot tell such an actor from one that answers with a
constant, except by running its constructor and its calls again, which `max_restarts=0` and `max_task_retries=0` forbid.

**What is still open.** That argument does not cover an actor that has both restarts and retries, as a tester of the fixes pointed
out. Such an actor could be started again for the rerun. But its owner has told every caller that it is dead for good, has freed its name and
its constructor's arguments, and may itself have gone, so that was not built.

**What was not built.** Small answers could be recorded with the task, and replayed. That is a further copy of what the actor has said,
as it would be of a file that a task has read and that has since been deleted. It would have to be bounded, since a task may fetch
new weights in each of a million steps, so it would only move the limit. A program can ask for exactly this: an answer that is passed as an
argument, as in `task.remote(actor.method.remote())`, is kept for the task's reruns.

## The cost

None.

## The test

`test_only_a_task_that_must_call_an_ended_actor_again_cannot_be_computed_again` shows the final error, and that nothing else is lost: neither a result
with two copies, nor one whose actor lives, nor one whose task was given the answer.
`tests/known_issues/loss/result_that_needs_an_ended_actor_is_not_recomputed.py`, which is expected to fail, shows the open case.
