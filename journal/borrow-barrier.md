# Release a dead process's references only after a job-wide barrier

## The problem

A process may pass a ref on just before it dies, to a receiver that has not yet registered with the object's owner. So
the owner kept a dead process's references for a grace period of 30 s.

That was not enough. In one of 21,000 simulated seeds, a lender died while its borrower was partitioned from the owner
for longer than 30 s. The owner freed the object, or exited because nobody seemed to need it, and after the partition
healed the borrower got an error. A trial on three real nodes gave `ObjectFreedError` at the first try.

## The options

| Option | Result |
|---|---|
| A fixed grace period (a431630) | No fixed wait can be right, since a partition can last longer. |
| Restart the grace period whenever the owner cannot hear its own node (9ed540a) | It covers an owner that is out of touch, but not a receiver that is. |
| Monitor particular peers | Only the dead process knew who has the ref. Not built. |
| The stuck borrower announces itself by gossip | It would be cheaper, but a paused borrower can send nothing. Not built. |
| **A barrier across all the job's processes** (a9ab232) | Chosen. |

## The choice

Whoever keeps an object for a dead process, as its owner or as an earlier lender, first runs a barrier. Every node names
the job's workers on it. Those workers and the driver each answer once all their own references have been confirmed by
the owners. The object is freed after two complete rounds in a row, both of which fit within the 30 s. One round is not
enough, because a ref that was held up behind a partition may arrive just after its receiver has answered.

| | Before | Now |
|---|---|---|
| Of 20,000 seeds that kill lenders during a partition or a pause, failing | 14 | 0 |
| The trial on real nodes, with a partition of 35 s | `ObjectFreedError` | the value |
| The test in which a killed borrower's object is freed, in a healthy cluster | | 30.5 s |

A round costs one question and one answer for each node and each of the job's processes. It runs only while something is
being kept for a dead process. We have not measured it at 1,000 nodes. A round does not proceed while the asking
process's node knows of a silent node. So the price is that one silent node keeps everything that dead processes held,
for up to an hour.

## Wrong guesses

We designed the grace period to be longer than any live receiver needs. A receiver that is paused or partitioned is
alive, and can need any amount of time.

## Measuring it again

```sh
pytest -k test_a_ref_outlives_its_lender_while_its_borrower_cannot_reach_the_owner    # as root
cargo run --profile checked -p treadle-sim -- search 20000 --from 1000000000
```
