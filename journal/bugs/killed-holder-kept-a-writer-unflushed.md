# A killed actor's handle kept a writer from finishing its file

## How it showed

A driver killed a producer that had a writer's handle, dropped its own handle and shut down. The writer's file was empty.

Found by an independent tester of the fixes.

## The cause

A dead borrower's refs are kept for 30 s. So the writer counted as in use, and the job's end killed it.

## The fix

Before a creator passes the driver's question on to a node, it ends in good order its actors there whose handles only dead
processes have, or ones that were given up on. The grace period would protect nothing, since the job is about to end.

## The cost

`shutdown` waits for those actors too.

## The test

`test_a_jobs_end_waits_for_an_actor_whose_last_handle_was_in_a_killed_one`.
