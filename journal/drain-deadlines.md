# A drain can have a deadline, and a node can be forgotten

## The problem

A cloud gives a spot machine between 30 s and two minutes of notice. A drain had a timeout for running work, but none for its copies
or for workers that own unfinished tasks. So a drain that could not finish was ended by the loss of its machine. The cluster then waited 15 s
to give up on it, and its workers took with them saved objects that they could have handed over in a millisecond. Nothing could tell the
cluster that a machine had gone for good either.

## The options

| What a deadline does | Result |
|---|---|
| It sends the node SIGINT when the time is up. | Not built. A worker hands over only after its last task, so one endless task would lose every `put` of its owner. |
| It sets the timeout for work, and nothing else. | That is `--timeout`. It bounds none of the other waits. |
| **It ends each wait in turn:** work at a half, workers' waits at three quarters, copies just before the end. | Chosen. |

The second step reuses the policy of a worker that is about to be killed for memory, which hands over what is saved and waits for nothing
else. The steps are timed by the clock that includes pauses, unlike every other timer of a node, because the cloud's clock does not stop.
There is no default deadline, since one could lose data on a machine that nobody is taking away.

`treadle forget` adds no state. It publishes the same death as a successor at the node's address does, and the refusal of a replaced
node that comes back serves for it too. Forgetting cannot be undone, and a wrong id is easily pasted, so the command first gives
the nodes a second to answer. `--force` saves that second.

## What it costs

Nothing unless it is used: the deadline is looked at only in a draining node's tick.

These are single runs of `bench/notice.py`. Twelve one-CPU nodes in network namespaces shared four cores of a busy machine, and ran a shuffle of
1,000 by 1,000 pieces, or 2 GB. Four of them were given 60 s.

| When the notice came | The job | All had left after | Tasks that ran twice |
|---|---|---|---|
| Never (`--calm`) | 4.7 s | | 0 |
| In the maps | 7.7 s | 4.0 s | 0 |
| In the reduces (`--at .6`) | 7.5 s | 4.1 s | 0 |
| With most pieces spilled (`--store 256MiB --at .52`) | 7.4 s | 5.6 s | 0 |
| Workers own the pieces (`--puts --size 400 --mean-bytes 8000`) | 5.6 s | 3.6 s | 0 |

Later, on a busier machine and with other changes to repair, the middle three jobs took 11.2 to 11.8 s. The nodes left after 4.6 to 6.6 s, and
no task ran twice.

The simulator's seeds from 12,000,000,000 give notices of 0.2 to 120 s, and forget machines that have vanished. None of the first 2,000 failed.

## Wrong guesses

We expected nodes that drain together to need a round of agreement, so as not to copy to each other. They need none. A draining node
declines every copy, so it is enough that the command reaches them all at once.
