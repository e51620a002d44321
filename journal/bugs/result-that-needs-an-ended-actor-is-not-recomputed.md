# A result that needs an ended actor is not computed again

## How it showed

In storm 5034002229 at 2f53c228, a rerun was given the handle of an actor whose every handle had been dropped, and its call failed.
On real processes, a result whose task had called such an actor ends in a final `ObjectLostError` once its only copy is destroyed.

Found by the simulator.

## The cause

A finished task [keeps no actor alive](input-with-an-actors-handle-is-not-kept.md), because a program counts on an actor's end to free
its resources.

## The fix

**This bug is open. Three fixes were built, and each did more harm than it cured.**

**Keeping the actor alive.** A finished task kept its refs to actors, so that an actor lived for as long as a result that may need it. The
result was then computed again. But two programs that meet no fault, and that had worked, did not. One made 30 actors in turn, passed each
to a task, dropped the handle and kept the result. It was left with 31 workers and not 1, and none of the 30 files that the actors had
written was flushed. The other did the same twice with the only GPU, and hung in its second round. Lending such an actor's resources
would cure only the hang.

**Keeping the actor's answers.** A prototype recorded each answer that a task had from an actor, and gave it to a rerun whose call met
that actor dead. The script below then passed. But an answer is often a permission, which holds only once. In one program, each of five
tasks appended a row to a file only if the actor had not seen its key before. After the actor's orderly end and the loss of one result,
the rerun was told "yes" again, and **the finished file had that row twice**, with no error. The living actor would have said "no". Comparing
the rerun's bytes with the first run's cannot catch that, since the effect is not in the result.

**Starting the actor again.** In a second prototype, an actor with restarts left only went to sleep with its last handle, and a rerun's call
woke it. The script passed again. In the same program the row was doubled as before. The constructor also opened the actor's own file afresh,
so **four of its five lines were destroyed**, after the actor had ended in good order and without any fault having touched it.

As it is, that program gets a final `ObjectLostError` for the one result, and both files stay right. Treadle cannot tell its actor from one
that answers with a constant. A program can: an answer that is passed as an argument, as in `task.remote(actor.method.remote())`, is kept
for the task's reruns.

**Why no design avoids it in general.** Let the actor answer with fresh random bytes, and let the task return them. Once the actor has
ended, those bytes exist only where they have been copied to. A design that could still produce them would have kept a further copy of the
result, and the same case arises when that copy is destroyed too. Treadle cannot tell such an actor from one that answers with a
constant, except by running its constructor and its calls again, with the effects that are shown above.

## The cost

None.

## The test

`test_only_a_task_that_must_call_an_ended_actor_again_cannot_be_computed_again` shows the final error, and that nothing else is lost: neither a result
with two copies, nor one whose actor lives, nor one whose task was given the answer.
The open case is not fixed. The promises now list it as a limit, and `tests/faults/test_limits_of_reruns.py` shows that it gives a final error.
