# A drain cut a generator short

## How it showed

An actor was reading a generator with backpressure, which ran on another node. A drain of the actor's node stopped the generator and succeeded.
Whatever the generator had yet to do, such as a final write, was never done, although the tasks of an ended actor are promised to run.

Found by review of the tests that had changed.

## The cause

[An earlier fix](drain-waited-for-a-generator-without-a-reader.md) stopped such a generator in case it had no end. Its test and the documents were changed to allow that.

## The fix

That part of the fix is undone, and the test and the promise are back. The generator runs to its end, and
[its unread items are discarded](released-generator-filled-the-disks.md).

## The cost

The drain waits for the generator. Beside an endless one it fails, and the node stays up until the job ends. That is a known issue.

## The test

`test_a_generator_that_was_waiting_for_its_reader_when_a_drain_ended_that_runs_to_its_end`, and the former test, which is now called
`test_a_generator_whose_reader_a_drain_has_ended_runs_to_its_end`.
