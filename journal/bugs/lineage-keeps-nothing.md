# A finished task did not keep what its rerun needed

## How it showed

A deterministic task's result was lost for good if the task had had an argument of over 100 KiB, or a ref inside a list that the program had
dropped. A rerun whose borrowed input had been freed was given that input from a node's cache, and met `ObjectFreedError` for a ref inside it.
Once a process had 256 MiB of finished tasks, no later task could be run again. A small result that had been stored for an heir had no task.

Found by the independent review of a92818d.

## The cause

A finished task released everything, and only its own inputs could be computed again. When the lineage was full, new tasks were dropped.

## The fix

A finished task whose result is stored keeps its puts, its borrowed inputs, its inputs that have refs inside, and the refs inside its
arguments. It keeps nothing that may be an actor's handle, and is run again only while such things are alive anyway. Each ref is judged
by itself, so a handle does not keep the refs beside it from being kept. A handle is marked as it is pickled, so a worker also keeps
the small results of others that it only passed on. Once the lineage has 64 MiB of
arguments, longer ones than 1 KiB are put. Beyond the limit the oldest tasks go. A node whose disk fills up asks the processes that keep
objects for reruns to free half of them, and then all, and refuses nothing for 2 s. A worker keeps the tasks of small results that it may
have to store. The oracle now expects a rerun of tasks that have puts, borrowed inputs or refs among their arguments.

## The cost

Arguments take up the store and the disk for as long as their results are wanted. A refusal for lack of room can come 2 s later.
The
protocol has the new messages `KeepsLineage` and `DiskFull`.

## The test

`tests/faults/test_lineage.py`, and `staged_faults/reruns.rs` in the simulator's tests.
