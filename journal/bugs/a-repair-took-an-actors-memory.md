# A repair took an actor's memory

## How it showed

`test_large_repairs.py` failed 2 of 30 runs by itself: its actor was killed at 676 MiB on a node of 1,024.

Found by CI at b26e5de2.

## The cause

Sampling the control group every 5 ms showed the node loading the whole 360 MiB object, with about 325 MiB available. The repairer had
asked a sample from before the actor's last growth. With a pause of 1.5 s after that growth, 24 of 24 runs passed.

Nor did the old sample matter much. The gauge gave out all but 32 MiB, and workers are killed with less than 64 left. With an actor of
570 MiB and the same pause, 3 of 3 runs failed. We first suspected commit 25617147, which changed how limits are read. It plays no part.

## The fix

The node's own upkeep takes at most a sixteenth of the memory at once, which is the workers' margin. A larger stripe is repaired in
steps, and a larger compaction goes to a file.

## The cost

Such a repair waits for a round trip after each 4 MiB, even where memory is plentiful. That was not timed.

## The test

`tests/faults/test_large_repairs.py`, which has the actor of 570 MiB as a further case.
