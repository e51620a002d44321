# Links that failed together were all cleared last

## How it showed

On 70 nodes, one lost its TCP packets for 18 s or more while its heartbeats passed. Its objects stayed unreadable for 15 to 19 s after the fault had ended,
where 5 s are promised. On 20 nodes it took 5.2 s.

Found by an independent tester, who checked the promises on real processes.

## The cause

A degraded node tests more and more of its links, until all have failed. Each then needs about six tests to be cleared. The node had one budget of eight tests
a tick, which the links used in turn, so none was cleared until nearly all were.

## The fix

Each good sample of a failing link adds two tests to that tick's budget, so the rate doubles while tests pass (`node/cluster/transfer_monitor.rs`).
We first counted only full-size tests. But a link's first test is a small one, and all of those came before any other.

## The cost

A node that recovers sends about 640 KiB to each peer within a few seconds, where it used to spread that out.

## The test

`hundreds_of_links_that_failed_together_are_cleared_within_seconds`, beside the monitor.
