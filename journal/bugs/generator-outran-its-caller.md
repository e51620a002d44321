# A generator outran its caller, and its reports filled the node

## How it showed

`test_many_small_results_fit_on_a_small_node` failed once in 60 runs at a load of 200, [with 141 MiB in the node](../runs/deposits-and-kept-memory.md).

Found by a tester.

## The cause

[The generator's window](generator-outruns-a-small-node.md) opened once the items' reports had been queued for the caller. The node keeps each report until it is acknowledged, at several
hundred bytes, and can spill none. A caller that got no CPU for a second left it over 100,000.

Load alone did not show it: 40 runs, ten at once on four cores, peaked at 92 to 106 MiB. Stopping the driver, the node and the worker at random did, in two runs of two. In one the node had 108 MiB
while its store had nothing left in memory, and it peaked at 120. We did not reach 141, so that this caused the one failure is an inference. Wrong guesses were late samples of memory, and aligned buffers for small reads.

## The fix

The rule: a generator waits while its caller has yet to receive about 8,000 reports, or 16 MiB, from its node (`node/executor/item_receipts.rs`).
With it, six runs under random stops peaked at 91 to 103 MiB.

Waiting for the caller at every half window would have held a generator of large items to one item for each round trip. A caller that has been silent for 15 s holds nobody back, since its
generator may occupy an actor that others call. The reports for such a caller piled up [until later](generator-ran-on-for-a-silent-caller.md).

## The cost

A generator makes at most about 10,000 items in each round trip to its caller. Other tasks pay a look at an empty list in each poll.

## The test

`test_a_generator_runs_only_so_far_ahead_of_its_caller` in `tests/faults/test_generator_window.py`.
