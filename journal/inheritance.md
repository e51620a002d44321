# A saved object outlives the worker that made it

## The problem

At 2f282e7 an object that a task created died with that task's worker, even when the task had returned the ref and
ended. An independent audit killed one node or one worker during `bench/shuffle.py --form puts`, and got
`OwnerDiedError` in 14 of 17 runs. A drain exited with status 0 and lost a quarter of such objects. So did the timeout
of an unrelated task, which kills the worker that it runs in. All 17 tests of inheritance fail on that commit.

The creator has to [stay the owner](owner-death.md) while it lives. But a saved record never changes, so another process
can keep a copy.

## The options

Only the last option was built (af06759). The others were rejected on paper.

| Option | Why not |
|---|---|
| The caller becomes the owner when it acknowledges the result. | An actor returns one ref to many callers, and only one of them can own it. The actor's own object would then die with that caller. The creator's lineage would be lost too. |
| Each caller owns a copy of its own. | An actor that returns a 1 GB put to 100 callers would store it 200 times, or else nodes would need a set of owners for each replica, kept right through every repair. |
| The caller inherits when the creator dies. | Several callers would need an election. A process that had the ref from the creator would have to search the job for the winner, and again when the winner died. |
| Every returned record goes to the driver at once. | Nested jobs would all pass through the driver, and would stop while it was paused. |
| **Callers keep the records, and the driver inherits.** | Every process and node can work out the one new owner. The driver is involved only after a fault, or when it is the caller. It cannot die before the job does. |

## The choice

1. When a task returns refs, its caller becomes an **heir**. It is sent a standby copy of each saved record, and of each
   record inside those. It asks the creator for the ones that are pending, and treats them as pending until it has them.
2. Bytes that were only in the creator's memory travel with the record if they are one small value. Otherwise they are
   striped over two nodes first. The worker's node holds the result back meanwhile, and the worker starts its next task.
3. A standby copy lasts until the creator frees the record, not until the heir drops its own refs. Another process may
   have had the ref straight from the creator.
4. When the creator dies, **the job's driver inherits**. Heirs that are workers send it their standby copies as soon as
   they suspect the creator. Borrowers register their references again with the driver, and nodes report their copies to
   it. The driver frees nothing until the usual [grace period](borrow-barrier.md) is over, because it does not know who
   the borrowers were.
5. A creator that is only silent stays the owner. The driver tells readers where the copies are, and frees nothing.
6. A worker that is drained, reaches `max_calls` or hosts an actor that ends hands its saved records to the driver and
   exits. If only the driver borrowed from it, there is no grace period. An idle worker that others borrow from is still
   not ended.

A record that has no heir costs its waiters up to 4 s more than before, while the driver waits for heirs to report. A
worker tells the driver whose heir it is. If such a worker is paused, the driver waits 12 s and then gives an error that
is not final.

Two related rules have entries of their own: [refs inside a value that is computed again](rerun-nested-refs.md), and
[when a loss is final](final-losses.md).

### What passing the refs on costs

A task that is passed refs by the driver registers its references with the driver, and needs nothing from the creators.
The first version made the shuffle of puts twice as slow. These are runs of 2,000 x 2,000 on 32 local nodes with the
`quick` profile, on a 32-core machine whose load average was 40 to 90 from other work. So only the CPU time is worth
comparing closely.

| Version | Wall (s) | Driver's CPU (s) | Cluster's CPU (s) |
|---|---|---|---|
| 2f282e7, plain form | 2.8 to 4.0 | 0.6 to 0.8 | 52 to 57 |
| 2f282e7, puts | 5.2 to 8.4 | 1.8 to 2.1 | 91 to 111 |
| 0898d7e: every reducer's arguments carry the replica locations of 2,000 records | 12.9 to 15.2 | 8.7 to 9.3 | not measured |
| A long list carries one flag, and each worker asks once and remembers | 10.0 to 12.9 | 6.7 to 7.5 | not measured |
| Reducers also put off registering with the driver, as they did with many creators | 7.8 | 2.2 to 2.5 | 99 to 103 |
| Reducers are also placed beside their stripes | 6.2 to 7.2 | 2.4 to 2.5 | 88 to 97 |

The shuffle of puts now stores two replicas of everything in about the time that it took with none. It still takes about
twice as long as the plain form: see [shuffle-of-puts.md](shuffle-of-puts.md).

### What is left

- The copies of a worker whose machine vanished without proof are kept until the job ends, even if nobody holds them.
- A record that the driver has inherited was not computed again. [It now is](bugs/inherited-result-not-recomputed.md).
- A worker that is passed refs by another worker still registers its references with their creators.

## Wrong guesses

- We guessed that the replica locations in the arguments were the whole cost of the first version. Most of the cost was
  that reducers now borrowed from one process, so they no longer deferred registering their references, and the driver
  counted millions of them.
- Holders repair a copy and tell only the creator, so an heir's list of holders goes stale. A drain followed by a
  retirement lost data in the simulator. The driver now asks every node who has the copies before it declares a loss.
- A standby copy listed the refs inside pieces that the creator had since freed. Holding them made their record look
  lost. The creator now sends a record again when that list shrinks.
- A worker that had begun its handover stayed on for a late borrower whose reference it would never confirm.
- A reader kept the error that the driver had given it in a silent creator's place, after the creator was back, because
  the driver had let go of the record by then. A reader now drops that error as soon as it hears the creator itself.
- An heir behind a partition could not tell the driver that it was one, so the driver called its record lost for good.

## Measuring it again

```sh
pytest -k test_inheritance
python bench/faults.py kill kill-a-worker --form puts --repeats 4
treadle up --nodes 32 --cpus 1    # then, with the address that it prints, for each form:
python bench/shuffle.py --address ADDRESS --form puts
```
