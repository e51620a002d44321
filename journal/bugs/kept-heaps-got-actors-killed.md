# Kept heaps got actors killed

## How it showed

Forty actors on one core with 2 GiB each made and dropped 70 MB, one after another. They had needed 148 MiB in all. Now one was
killed for memory. Four actors with four threads each kept 781 MiB, against 183, however long they were idle.

Found by a tester, by reading how [a worker keeps its heap](../deposits.md).

## The cause

Each worker kept a share of one core's memory, as if there were one worker for each core. But a core may have any number of actors, of
tasks that ask for less than a CPU, and of tasks that wait for others. And `malloc_trim` does not shorten the heap of any thread but the first.

## The fix

glibc's thresholds are raised only once a worker runs a function that holds a whole CPU. A task that has lent its CPU for 50 ms trims its
heap (`treadle-py/src/heap.rs`). Idle workers needed no change, since they are the first to go when memory is short.

The thresholds are the process's, so the threads that such a function starts still keep up to 64 MiB each, until the worker ends.
glibc's own rule allows as much in a process that has freed an array of 32 MiB. No call was found that trims those heaps.

## The cost

Actors and fractional tasks obtain their pages as they did in 0.1.0. Maps and reducers that hold a CPU are unchanged.

## The test

`test_only_a_task_that_holds_a_whole_cpu_keeps_its_freed_heap` in `tests/objects/test_inputs_held_once.py`.
