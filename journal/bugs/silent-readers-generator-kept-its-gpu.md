# The generator of a silent reader kept its GPU

## How it showed

A function's generator waited under backpressure for a reader that had been given up on. Other tasks waited for its GPU
for as long as the silence lasted.

Found by a developer or an independent reviewer, while fixing or attacking other bugs. Which of them was not recorded.

## The cause

A waiting task lends only its CPUs.

## The fix

The worker tells its node while its generator waits for such a reader, and the node lends all the task's resources
meanwhile. The reader's own queued tasks are handed back, so that they cannot take the loan.

**Still open.** The generator goes on when its reader is back, although a borrower still runs. Not lending is the bug above. An actor
[waits for borrowers that are running tasks](lost-machine-blocked-healthy-actors.md), and that has not been tried for a generator. It would
not be enough, since [some borrowers cannot be waited for](actor-shares-what-it-lent.md).

## The cost

After the silence the resource may be in use twice, until one of its users ends. `ReaderSilent` is a new message.

## The test

`test_in_a_silence_only_what_can_be_replaced_is_killed_for_its_resource`. Lending has since been [replaced](../exclusive-resources.md). That closed what was open.
