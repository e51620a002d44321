# A warning from a silent sibling was never answered

## How it showed

A subtask of a task that had been lost with its node never started, although its node was healthy and had a worker ready. Found by the simulator, as a leak in seed 3000000157.

## The cause

A node warns the other nodes of its machine before it starts suspect work, and waits for each that it finds healthy. Under packet loss, two of those had given up on the
warning node while it still heard them. They dropped its warning unanswered at their next tick, and nothing made it ask again.

## The fix

A warning that has not been answered is kept until its sender is dead. Only one that has been answered is dropped when its sender is given up on.

## The cost

A node finishes finding refuges for a sibling that has fallen silent meanwhile.

## The test

That seed passed with this change alone. It is among those that `crates/treadle-sim/tests/seeds.rs` runs.
