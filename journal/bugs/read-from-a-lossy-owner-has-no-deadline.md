# A worker's read of a small value from a driver on a lossy link had no deadline

## How it showed

In storm 5020104283, a worker had no answer after 30 s. The driver that owned the value was moving from node to node.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

The driver was suspect now and then, but never for long enough for the worker's node to report a miss. A small read's
own deadline began only with a miss, or with a fault of the reader's own link.

## The fix

It also begins when the owner that has the bytes is suspect.

## The cost

None.

## The test

The staged test `a_small_read_from_an_owner_that_was_suspect_for_a_moment_and_never_answers_it_fails_in_time`.
