# A broadcast object was fetched again for each reader

## How it showed

Eight actors on a machine of 3 GiB loaded the same array of 512 MiB, a second apart. The machine received 2,567 MiB, and the job failed
with `OutOfMemoryError`. Tasks of 6 s that shared an argument fetched it once each.

Found by the independent stress test of d757a03a.

## The cause

The node's cache dropped a piece 5 s after its last look-up, or after 250 ms if the cache was full, which one large object made it. The
workers still had the piece mapped, so that freed nothing, and the next reader was given a new copy.

## The fix

`node/reader/shared_pieces.rs` keeps a piece of 1 MiB or more while any local process has it mapped, and after that while there is room
and its owner says that it has refs. The same job now receives 513 MiB.

The kernel says whether a piece is mapped. Readers are passed a file description with a record lock, which
lasts as long as any mapping of it does (`crates/treadle-net/src/memory/readers.rs`). A release message from the worker was rejected
because it would miss forked children and crashes, and reading every worker's `/proc/PID/maps` because its cost grows with the workers.
Simply keeping large pieces until the room is needed is not enough: a shortage is when a second copy does most harm.

The node asks the owner about its idle pieces each second, and drops one for which no answer has come in 5 s. The owner therefore keeps
no list of caches, and a dead or silent owner needs no handling.

## The cost

Four more system calls the first time that a node passes a value of 1 MiB or more to a process. A node holds idle pieces for longer: up to a fifth
of its store of those that were read once, and up to the store's unused room of the others. They go when less than a fifth of the machine is left.

Several nodes on one machine each fetch their own copy. The pieces of a single read of many objects and over 64 MiB are still kept only
if they are asked for again within 5 s.

## The test

`tests/objects/test_broadcast.py`, and the tests in `shared_pieces.rs` and `readers.rs`.
