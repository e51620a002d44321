# A result that needs an ended actor is not computed again

## How it showed

In storm 5034002229 at 2f53c228, a rerun was given the handle of an actor whose every handle had been dropped, and its call failed.
On real processes, a result whose task had called such an actor ends in a final `ObjectLostError` once its only copy is destroyed.

The first fix missed a handle inside an object, an actor that was found by name, and a task that was submitted after the actor's end.

The second missed a handle that was pickled by hand, a running generator's items, a subtask's subtask, a submitter that exited at once, and
the inputs of the tasks that a worker left to the driver.

Found by the simulator, by black-box tests of reruns, and by a check of a record of requests.

## The cause

A finished task [keeps no actor alive](input-with-an-actors-handle-is-not-kept.md), because a program counts on an actor's end to free
its resources.

## The fix

When an actor ends, the wanted results of the tasks that were given its handle get a further copy, and so do those made from them. A process does not
hear of the end of another's actor, or of one whose handle is deep inside objects, so a result with `copies=1` then gets its copy at once. So does one whose task
or subtask found an actor by name. A later task keeps such a result for its own reruns, as it would an actor's. One lost node then costs nothing.

A handle that was pickled by hand counts as a name. A running generator is reviewed as a finished task is: two copies at once made a healthy job run out of disk. Two copies are made at once for a task whose subtask returns
refs of its own, since it is not told what their tasks have met. A worker reviews its lineage before it leaves any to the driver and before it exits, and has the
driver keep the inputs that it would have kept itself.

**The rest is open:** the result is still lost if every copy goes, or its only one before the further copy is made.
Three ways to compute it again were built, and each did more harm than it cured.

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

Such results take the room of one more copy, while nothing else needs it. Those that later tasks keep count towards the lineage's budget.
A copy that is made at once needs its room, as with `copies=2`.

## The test

`tests/faults/test_doubtful_reruns.py`, `test_the_results_of_tasks_that_called_an_actor_outlast_its_end_and_a_node`, and `test_a_result_that_needs_an_actor_which_has_ended`.
