# What cannot surely be computed again has two sound copies

> [further-copies.md](further-copies.md) has since given these results a third copy by default, and changed which arguments the driver fetches.

## The problem

At b26e5de2 the known issues had fourteen lines on data that is lost with an error for a reason in the store, the lineage or a drain.
Some were losses that the promises allow, and the others were cases that a rule had missed. That commit holds the old designs.

## The options

Only the chosen option of each question was built, unless a row says otherwise.

| Question | Option | Verdict |
|---|---|---|
| Which results may need an ended actor? | Those whose handle was an argument, was found by name, or was unpickled by hand (b26e5de2) | A handle can also come from a call's result. [Two attempts](bugs/three-ends-of-an-actor-gave-no-copy.md) at listing that way too were undone. |
| | Those of every task that has called an actor | Built first, and kept in the history as the commit "Give two copies to the result of every task that calls an actor". A copy that is made with the result never gives its room up, so a generator with `copies=1` that only reports its progress needs twice the disk. `generator_that_calls_an_actor_runs_out_of_disk.py` is such a program. |
| | **The owner names the handles that it has seen among the arguments, and answers for those. The use of any other actor gives two copies** | A way of coming by a handle that nobody has thought of costs a copy, and not the result. |
| What if that copy finds no room? | Fail the task, as for `copies=2` | This had undone the first of those attempts: a program that fitted before got `OutOfDiskError`. |
| | **Save one copy, and leave the other to a repair** | The program asked for one. `treadle status` shows it meanwhile. |
| When does a repair count? | When the store has admitted it (b26e5de2) | A disk that takes writes and fails reads held a copy that counted for up to 15 s. |
| | After every spill has been read back | One more read for each file of every shuffle, and a disk whose reads fail for a moment would refuse new results. |
| | After all of a repair's bytes have been read back | It doubles the disks' work after a wave of lost machines. |
| | **After one byte of its file has been read** | One read for each file that has a repair. The kernel's cache may answer it, so a bad sector is still left to scrubbing. |
| Where do a large repair's steps go? | Into memory, to be joined there (b26e5de2) | The receiver needed twice the object's size. |
| | Into a file each, to be joined on the disk | It needs no new kind of I/O, but twice the disk. |
| | **Into one file, which is then verified whole** | 8 MiB of memory on each side. A stripe that finds no room in this way is next tried whole, and the other way round. |
| How does the driver get a worker's large argument? | In the background, after the result (b26e5de2) | Both nodes could be lost in the tick between. |
| | With the task, from the worker | Only the driver knows its budget, so 400 workers could each send it all that they have. |
| | **It fetches the argument before it confirms the task** | The result waits for that, for 2 s at most. After such a wait nothing waits until the driver has caught up. |
| Who keeps a silent owner's results after a drain? | One node, awaited for 8 s if the goodbye was heard first (b26e5de2) | One crash, a slow keeper or a proof of death that overtook the goodbye lost them. |
| | Two nodes, awaited for 15 s after the death of any draining node that is not known to have left none (6351fa91) | The tasks of a node that crashed in mid-drain were retried 15 s later: after 28 s, where it had been 13. |
| | **The same, but the owner asks every node, and stops waiting when all have answered or been given up on** | An answer comes behind whatever its node keeps. It costs one message to each node, and only after such a crash. |

Three smaller faults went with these.

- A generator's earlier items get a copy once a later subtask is refused for a node, since a rerun is refused all its subtasks for that node.
- A small result whose task is cut may be stored for an heir afterwards, or during the cut, as in seed 78003135 at b26e5de2. It is now marked, and gets its further copy when it is stored.
- An attempt that has been replaced, and does not know it yet, could read that a streamed input was freed. It now gets a transient error, and is halted as before.

These are single runs of the new code only, in the `quick` build, on 32 cores with a load of 65.

| | Time |
|---|---|
| From a holder's kill to the new copy of a spilled object of 8, 100 and 1,000 MiB | 0.2, 0.8 and 6.1 s |
| A task that returns the ref of a subtask with an argument of 50 KB, 200 KB and 8 MB, which the driver fetches if it is large (medians of 15) | 2.4, 4.4 and 34 ms |

## The losses that stay

Each raises `ObjectLostError`. We took them all for cases of [the exceptions](../docs/promises.md#the-only-exceptions), but a review
found that five are not: the first three, the reducer and the worker's argument. In each, the program's task is deterministic and has retries, and it is
Treadle that has given up what a rerun needs. [further-copies.md](further-copies.md) settles them.

| Loss | Why we had allowed it |
|---|---|
| A task that was cut from the lineage, for a budget or a full disk | Room is finite. The result gets a further copy, and is lost only if all are destroyed before a repair is due. |
| A result that needs an ended actor | The state that it needs is gone. It has two copies, and three if its owner made the actor and passed it. |
| A result that holds a ref which its task made | A rerun makes another object, so its bytes differ. It is nondeterministic, and has two copies. |
| A rerun that raises or crashes through all its tries | The task does not repeat its outcome, or has no retry left. Waiting for longer cannot tell a passing error from a lasting one, and every copy was lost first. |
| A reducer whose maps are nondeterministic | Its inputs were freed, since the program had dropped them, and cannot be made again. Keeping them would double every shuffle's room. |
| A worker's ref that was only raised or pickled by hand, and an exception of over 8 MiB | Their owner crashed before any caller had acknowledged them. |
| Ten nodes killed 1.5 s apart, on a starved machine | Both copies were destroyed before a repair was due. |
| A drained node's results, when both keepers are lost, or when the owner has given up on the node | The owner had not acknowledged them, so they were not saved. The task is retried, and may fail only if it has no retry left. |
| A worker's argument beyond the driver's budget or 16 MiB, with refs inside, or under a remote driver | It is a `put`, with two copies. |

## Wrong guesses

We expected the rule on actors to let us delete `owner/objects/actors_inside.rs`. It has a second job: it finds the handles inside other processes' objects, so that
[a finished task keeps no actor alive](bugs/finished-task-kept-an-actor-alive.md). A task that is given such an object may never call the actor, so its worker has nothing to report.
What went instead is the marking of handles that were found by name or unpickled by hand.

At first a node that left at its deadline could not say that it had no keepers. A call that was sent to it at the last moment then took 15.6 s instead of 0.4,
and `make check-promises` saw needless errors. Its goodbye now says so, and that call takes 0.5 s (three runs each).

## Measuring it again

```sh
pytest tests/faults/test_doubtful_reruns.py tests/faults/test_large_repairs.py tests/faults/test_bad_disks.py tests/faults/test_results_left_by_a_drain.py
```
