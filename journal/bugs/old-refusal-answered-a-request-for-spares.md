# Lineage was cut while its result's spare replica was on its way

## How it showed

In seed 2047006031 at 825a2558, with no fault, a task was cut from the lineage while one stripe of its result had no spare replica.

Found by a search of the simulator's seeds.

## The cause

A holder tells the owner not to wait if its latest copy of any stripe with the same co-holders found no room. In the trace two copies were
refused 15 ms before the request came, and the holder answered while its own push of the stripe was under way. The seed was not replayed with the fix.

## The fix

Only a refusal that comes after a request answers it (`node/replicator/spare_requests.rs`).

## The cost

On a cluster that is full, each cut of the lineage waits up to 2 s for one more refusal.

## The test

`a_refusal_says_nothing_to_a_later_request_for_copies` in `node/replicator/repair_planner/tests.rs`.
