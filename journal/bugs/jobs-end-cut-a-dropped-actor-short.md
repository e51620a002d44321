# An actor that was dropped just before its job's end lost its buffered writes

## How it showed

A driver dropped an actor that had a file open, and then exited or called `shutdown`. The file was empty.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A job's end kills all its workers, even one that is winding down.

## The fix

The driver remembers the nodes on which its actors have ended in good order. Before it ends the job, it asks each of them
until no actor of the job is winding down there.

At first that missed the actors that workers had created. Now a worker tells the driver of each node on which it has an
actor. The question goes by way of the actor's creator, behind its `StopActor`, so that it cannot overtake the actor's end.
An independent tester of the fixes found that another process's release could be late too, so the creator first has the
holders of its handles send theirs. The nodes are asked until all say no in one pass, since one actor's end may end another.
Asking every node would make each `shutdown` wait for any node that has just fallen silent.

## The cost

`shutdown` takes as long as those actors do, up to 25 s, and 3 s for such a node or worker that has just fallen silent.
The protocol has the new messages `HasActorOn`, `SendReleases`, `ReleasesSent`, `AskIfWindingDown` and `WindingDown`.

## The test

`test_an_actor_that_ends_just_before_its_job_finishes_its_writes`, and
`test_an_actor_whose_handle_a_worker_had_finishes_its_writes_before_the_job_ends`.
