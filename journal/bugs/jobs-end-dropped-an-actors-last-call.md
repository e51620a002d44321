# A job's end dropped the last call of an actor that had ended

## How it showed

An actor sent its last batch to a writer in `__ray_shutdown__`, and did not wait. After `shutdown` the batch was not written.

Found by an independent tester of the fixes.

## The cause

A node said that an actor had wound down when its program stopped, although the process stayed for its calls.

## The fix

The actor counts until its process exits, or for 50 s from its end. The node also says yes once after each such exit, and to
the first question, since an exit may end actors on a node that was asked just before.

## The cost

`shutdown` waits its full 25 s if an actor that has just ended has left a long task or call. It asks each node at least twice.

## The test

`test_a_jobs_end_waits_for_the_last_call_of_an_actor_that_has_ended`.
