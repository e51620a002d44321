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

Those that still wait for their turn when the job is about to end do so together, in good order. Turns are as before while the
job goes on. At first each creator did that 15 s after the driver had first asked it, which was
[too early, and did not always happen](jobs-end-cut-turns-short.md).

## The cost

An actor that has waited for so long has only 10 s for its own clean-up.

## The test

`test_a_writer_is_flushed_although_a_sibling_with_its_handle_outstays_the_job`.
