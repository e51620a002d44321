# A value that moved during a read ended a long wait with an error

## How it showed

In seed 76003276 a `get` raised a transient error for a result that had been saved half a second before, on a cluster that was healthy again.

Found by a search of the simulator's seeds.

## The cause

The result's owner was suspect twice while its task was pending, with under 7 s between, and the `get` counted that as one outage of over 20 s. When the task ended, the `get` asked the owner for the value, which the owner had just moved to the stores for its heir. That read missed, and any miss ends an outage of that age. No task was run again for a lost result: the accepted attempt in the trace is the owner's put.

## The fix

A miss does not count if the value's owner is healthy and has said, since the read began, that the value is stored. The `get` reads it from there.

**Two short faults can still count as one,** so any other miss at that moment gives the same error.

## The cost

Such a `get` reads once more, at the next tick.

## The test

The seed is in `crates/treadle-sim/tests/once-failed.txt`.
