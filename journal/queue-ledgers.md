# A queue stages its puts, and keeps a log for each reading task

## The problem

`Queue` had two guesses, and sixteen entries in `bugs/` came from them. A put that had raised might still add its item, so the next put was
compared with it by a digest of its pickle and the identity of its coroutine. Two ways of calling still added an item twice. And an item that
a lost attempt had taken was gone, so the queue claimed one attempt at its owner and refused all others. One crash then failed a task that
had retries left, and the queue remembered every reader for ever.

## Puts

**A put that raises has added nothing.** `stage` takes room and shows nothing. The producer then sends `publish` and returns, or sends
`withdraw` and raises, with no wait in between. Neither call is a child of the running task, or a recursive cancellation would drop it.

| Question | Options | Choice |
|---|---|---|
| May a published item pass a staged one? | Passing holds nobody up. But a driver that waits for a producer and then puts "end" could overtake its last `publish`. | No. A reader also waits for staged puts before it hears "empty" or a size. |
| The producer has died. | Its put may have returned, and cannot have been repeated by it. | Publish. |
| The producer is given up on. | Publishing breaks the rule if it wakes and raises. Dropping loses an item. Waiting stops the queue for an hour. | Set the put aside, so that others pass it. It is settled when the producer wakes or is proved dead. |

## Reads

| Option | Why not |
|---|---|
| Put a lost attempt's items back at the front. | Another reader may get them, so a generator's retry would yield other items. A lost attempt that wakes must still be fenced, which needs the claims. |
| Have the failing worker tell the queue that it raised. | It does not know which queues its subtasks have read, and its message races with the retry. |
| Send each attempt the number of earlier exceptions. | That does not say when the task is over, so nothing could be forgotten or given back. |
| **All attempts read one log, each at its own position.** | Chosen. |

Two attempts that run at once see the same items, so nothing has to be claimed or refused, and a task that has read can have a backup. A subtask's
log draws on its parent's position, so a parent's retry is given what its children took. The owner only answers a question that changes nothing:
what has become of this attempt, and may its task run again? That deleted the claim, `AttemptResult::Duplicate` and a worker's recorded refusal.

- After an exception, later attempts start where that one stopped.
- When the task has its outcome, what the counting attempt has not read goes back to the front. A task that fails for good has consumed what it
  took, as one without retries has. Giving those back was the first plan, but cancelling a consumer would then have had all its items handled twice.
- A rerun is given what the task was and nothing more, so a result that was made from items can now be recomputed. One that waits for more fails.
- What a failed attempt has left running is refused, since nobody wants its results. These two are all that remains of `DuplicateAttemptError`.

A reader that never ends would have filled the actor's memory, and killed the queue. So the log moves to the object store after a second, where
it can spill. It grew until the task ended, which was a leak, so it now has [a budget](bugs/endless-queue-reader-filled-the-store.md). `max_retries=0` keeps nothing.

## Readers that belong to no call

An actor's older thread may read for a call or for itself, and nothing shows which. In b26e5de2 the call's retry missed those items in silence.

| Option | Why not |
|---|---|
| Count the read as the running call's. | A background reader's items would be given out twice. |
| Refuse such reads, or the retries of every call that ran beside one. | That fails programs which meet no fault, or whose calls never use the queue. |
| Raise in the thread that reads during the retry. | The thread may die of it, and the call then waits for ever. |
| **Note the calls that ran beside the read. If one is lost, fail its retry when the queue is read beside that.** | Chosen. |

A call whose actor has an unrelated background reader can fail needlessly, but only after a crash.

## A get during a shutdown

A reader could not tell whether a dead queue had given its items to another, so it kept them only for its first 10 s. `shutdown` now closes the queue, and the actor
stays until its last get is settled. Sending each get a verdict that outlives the actor would have cost a further call for every item.

## A log that is cut

A reader may never end, so no store can keep all that it has taken. Its items have each been delivered once, and its retry fails with a typed error before it reads any. The log gives way while
half the room is left, since waiting for a full disk would fail other jobs' puts first.

## The cost

Three runs of each in turn, on a machine that was loaded to twice its cores.

| | 0.1.0 | Now |
|---|---|---|
| A driver's `put` | 0.24 to 0.55 ms | 0.53 to 1.17 ms |
| A driver's `get` | 0.46 to 0.60 ms | 0.47 to 1.25 ms |
| A task that takes one item | 0.80 to 0.99 ms | 0.80 to 1.40 ms |

## What is left

- The queue hears of a crash within a second, or when the retry first asks. Items that a retry never asks for come back that much late.
- A log is forgotten when its task's owner has gone. If the driver then reruns that task, it is given no items, and so the result is lost.
