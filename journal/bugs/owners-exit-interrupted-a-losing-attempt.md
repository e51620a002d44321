# The orderly end of its owner interrupted a losing attempt

[A later rule](losing-attempt-overwrote-later-output.md) replaced this fix and its tests.

## How it showed

An actor submitted a task, had the result of its second attempt, and exited. The first attempt was then interrupted in
the middle of its writes. A drain of the owner's node did the same at once, long before its timeout.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

Only an idle worker that was retiring waited for its superseded attempts. Otherwise the process left, and they were
stopped as orphans.

## The fix

Every worker that leaves in good order waits for them. A drain stops waiting at its timeout, and does not wait for a
node that has been given up on. The tasks of an owner that crashes or is killed are still stopped, since nobody else
could ever cancel them.

## The cost

An exiting actor's process, or a drain, may last as long as a losing attempt does.

## The test

`test_the_orderly_end_of_its_owner_does_not_interrupt_it`.
