# A drain cut off the output of a job that had finished

## How it showed

A slow reader of `submit` got a hole in its data, and the drain of the job's node reported a clean success.

Found by a black-box test of submitted jobs.

## The cause

A command stopped holding up a drain when it exited, although up to 2 MiB of its output were still in the node's memory.

## The fix

It holds the drain up until its submitter has all the output, has stopped asking, or the drain's time is up.

## The cost

A submitter that has just hung up can delay a drain for 30 s. `submit` makes one more request at a job's end.

## The test

`tests/operations/test_whole_output.py`.
