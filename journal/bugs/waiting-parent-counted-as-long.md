# A task that only waited for its children counted as long

## How it showed

Beside shuffles of 2 s tasks, a nested graph of 31 short tasks took 30 s, where the same graph without nesting took 1.4 s.

Found by `bench/small_graphs.py`.

## The cause

A function's estimate includes the time for which it was blocked. One slow graph made the parent look long, which kept it out of
the extra slots, and so kept the next graph slow.

## The fix

A node remembers how long a function that blocks has really used its CPUs. Together with [the new order of jobs](../user-shares.md),
the nested graph's median is 0.89 s against the plain one's 0.74 s. This change was not timed by itself.

## The cost

Two more fields in each of a node's tasks.

## The test

`a_function_that_mostly_waits_for_its_children_counts_as_short` in `node/executor/tests/shares.rs`.
