# Dask's `store` made its target in the wrong process

## How it showed

A call that only a delayed target needed ran in the driver, which lacked the nodes' files. A target that wrapped part of
a loader's result was filled as a copy. Found by a black-box test of the writers.

## The cause

The graph's shape decided where each call ran, but it cannot tell whether a target is part of a call's result.

## The fix

Only the target's own call, and those that it is an item or a method's result of, run in the driver. The other results
arrive as copies, whose digests are compared after the last chunk. If the store has changed one, it raises.

## The cost

A call whose result cannot be sent runs twice. A target that keeps its cells or its counts in another call's result is
refused, even if nothing else holds that result. A target of the program's own class keeps those copies in memory until
the store ends.

## The test

The two `dask_store_*` scripts in tests/fixed_issues, and
`test_a_call_that_only_the_target_needs_runs_in_the_driver_only_if_it_opens_a_file`.
