# A job's end killed an actor that was waiting for its turn to end

## How it showed

A coordinator had a writer, and a producer that had the writer's handle and was running a long call. The driver dropped the
coordinator and called `shutdown`. That took 25 s, and the writer's file was left empty. So were the last two files of a
pipeline of eight stages that each took 4 s to end.

Found by an independent tester of the fixes.

## The cause

Since [an earlier fix](creator-ended-a-writer-before-its-sibling.md), a creator's actors end in turn. One turn can take 50 s, and
turns add up, but a job's end waits for only 25 s.

## The fix

Once 15 s have passed since the driver first asked a creator about its actors, those that still wait for their turn end together,
in good order. All creators are asked at the start of `shutdown`, so the bound does not add up over generations. Turns are as
before while the job goes on.

## The cost

A last call that is made over 15 s into `shutdown` can find that its callee has ended. The README lists this with
[the cycles](actors-in-a-cycle-lose-their-last-calls.md). An actor that has waited for so long has only 10 s left for its own clean-up.

## The test

`test_a_writer_is_flushed_although_a_sibling_with_its_handle_outstays_the_job`.
