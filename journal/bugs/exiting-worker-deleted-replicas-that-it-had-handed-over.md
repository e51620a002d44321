# A worker deleted the replicas of an argument just after it had handed them over

## How it showed

A large argument that a worker had passed by value was read as `NoCopy` by the driver, although no machine had been lost. The worker's node had been paused for 37 s.

Found by the simulator, in seed 3000000238 at 87734043, where [outboxes](../outboxes.md) had changed the timing.

## The cause

The worker woke, was retired, and sent the driver its records. Before the driver's answer came, it judged the argument's holders to be out of reach, and turned to its own copy.
That deletes the replicas and stores the value afresh. It then exited on the driver's answer, and the driver had only the old locations. The new replicas were collected as orphans.

## The fix

We first forbade restoring after a handover. But a worker that crashed at the same moment would have left its heirs just as badly off.
So a worker now keeps a restored argument's former replicas until the argument is freed (`owner/objects/values.rs`).

## The cost

Such an argument may have four replicas for a while.

## The test

`a_worker_that_restores_an_argument_keeps_its_replicas_until_it_is_freed` in `owner/objects/tests.rs`.
