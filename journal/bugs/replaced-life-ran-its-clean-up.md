# A replaced life got SIGTERM, and its handler deleted its successor's output

## How it showed

A paused node woke after its job's second life had written to a staging folder. The first life's handler removed that folder, and the job succeeded without its file.

Found by a black-box test of submitted jobs.

## The cause

The stop of the first life's driver was taken for a user's. A drain or the death of the paused node led to a SIGTERM too.

## The fix

The node tells the runner until when nothing can have replaced its command, which is 10 s after the history's replicas last said so. After that time the runner sends only SIGKILL, whatever ends the command. Word of a later life kills at once, even during a stop.

## The cost

A command with retries gets no SIGTERM while its node is out of touch with half of the cluster. For one with only an id, it takes more than half. A running command with only an id now asks the three replicas twice a second, as one with retries did.

## The test

`tests/faults/test_replaced_lives.py`.
