# A result is not computed again if its creator is silent and its last copy is damaged

## How it showed

In storm 5071001622 at 172f098c, a worker's machine vanished, and the other replica of a result that it had returned was damaged. The driver had
that result's task, but never ran it. Readers had errors that are not final, and a task that was queued behind them had no answer in 30 s.

Found by the simulator.

## The cause

The holder deleted the replica and told the creator, whose death had not been proved. The driver, which stood in for that creator,
went on listing the holder, and a search only adds holders. The same went for a replica on a stalled disk.

## The fix

A node that lacks a piece of a worker's record which it is asked for, or cannot read one, tells the job's driver too. The
driver acts on that once it has given up on the worker.

## The cost

One more small message for each read that misses at a listed holder. The driver hears of its workers' unreadable replicas.

## The test

`the_driver_runs_a_silent_creators_task_again_if_the_only_replica_within_reach_is_damaged_or_unreadable`, among the staged reruns.
