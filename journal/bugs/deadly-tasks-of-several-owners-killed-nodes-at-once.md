# Deadly tasks of several owners killed several nodes at once

## How it showed

Six actors each submitted a task that kills its node. The retries landed on several nodes at once, and up to 60 of 168 puts were lost. Idempotent tasks that froze their nodes did the same.

Found by a black-box test of the store.

## The cause

Each owner had a quarantine of its own, and the early attempts of idempotent tasks passed it by.

## The fix

**[A later design](../quarantine.md) replaced this one.**

Before an owner gives such work to a further node, it asks the smallest usable node (`node/quarantine_gate.rs`). That opens the same node to all owners for a second, and the next 5 s later. An idempotent task whose node is suspect enters the quarantine too.

## The cost

The lost work of all owners shares one pace, and an owner that misses a step waits up to 4 s for the next. An idempotent task starts again after 3 s of a node's silence, not 2 s, and on one more node at a time. Owners that need different nodes wait 5 s for each other. Wider steps would end that, but two deadly tasks could then again destroy both copies of an object. Each side of a partition has its own gate. A task that kills its node only after it has run for longer than a step can still be on several nodes by then.

## The test

`deadly_tasks_of_several_submitters_kill_nodes_at_once`, among the fixed issues, and the test in `node/quarantine_gate.rs`.
