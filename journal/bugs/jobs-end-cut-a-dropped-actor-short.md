# An actor that was dropped just before its job's end lost its buffered writes

## How it showed

A driver dropped an actor that had a file open, and then exited or called `shutdown`. The file was empty.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A job's end kills all its workers, even one that is winding down.

## The fix

The driver remembers the nodes on which its actors have ended in good order. Before it ends the job, it asks each of them
until no actor of the job is winding down there.

This is still open for an actor that a worker created on some other node, since the driver does not hear of its end.
Asking every node would make each `shutdown` wait for any node that has just fallen silent.

## The cost

`shutdown` takes as long as those actors do, up to 25 s, and 3 s for such a node that has just fallen silent. The protocol
has two new messages, `AskIfWindingDown` and `WindingDown`.

## The test

`test_an_actor_that_ends_just_before_its_job_finishes_its_writes`. The open case is `jobs_end_cuts_a_nested_actor_short`.
