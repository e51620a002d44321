# A large heap failed a dropped actor's job

## How it showed

A dropped actor had 30 million objects and an open file, and was in a plain loop as the job ended. The file was flushed, yet the job failed.

Found by a black-box test of the actors.

## The cause

The flush walked the heap twice in Python, once with tests against abstract classes, and shared the GIL with the call. That took over its 10 s.

## The fix

[A later design](../debts.md) has replaced this fix.

It walks the heap once, with no Python code for each object and no abstract class.

## The cost

The walk holds the GIL throughout.

## The test

`test_the_flush_runs_no_python_code_for_each_object_of_a_large_heap`, in `tests/objects/test_dropped_actors.py`.
