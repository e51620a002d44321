# An unlisted replica was not sought while the listed holder was only suspect

## How it showed

In seed 47550 a driver had an error that is not final, although its own node had an intact replica.

Found by the simulator.

## The cause

The result's node had pushed it during a partition, had not heard that it was stored, and had reported it with one holder. That node was then heard
just often enough to stay suspect for 20 s. An owner searched for other replicas only once it had given up on the listed ones.

## The fix

It also searches as soon as the holder is suspect, if the result wanted two replicas and lists one (`owner/recovery/mod.rs`). Searching for every result
whose holders are suspect would send each node a list of all results with `copies=1` at each false suspicion.

## The cost

One round of questions to every node, for results that are short of a replica.

## The test

Seed 47550, in `crates/treadle-sim/tests/once-failed.txt`.
