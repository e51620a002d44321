# A generator outruns a small node

## How it showed

Found by CI, at 1eabba63. In `test_many_small_results_fit_on_a_small_node` the kernel killed the worker of a generator of 150,000 items of 300 bytes, on a node of
160 MiB. The retry gave the right items. The test had passed in the two runs before. With 14 copies of that job at once, the kernel killed a worker in 1 of 28.

## The cause

Nothing paced a generator by its node: `yield_item` queued each item and returned. In those runs the worker peaked at up to 94 MiB, and the node at 66 to 130 MiB, although its
replicas and metadata have a budget of 80. At the kill in CI they had 45 and 110. We infer that the excess is items on their way to the store, which no gauge counts. The brake pauses
only workers, so it does not stop a node that is still taking in a backlog.

## The fix

The rule: a generator waits while about 8 MiB or 2,000 of its items, and at least two, have yet to be stored (`owner/worker/item_window.rs`). After each half of that window the worker asks
its node to confirm the items so far, and the node answers once they have left its queue of reports. So the node keeps no count, an item that it drops cannot close the window, and a short
generator sends no extra message. Limiting only the worker's own queue would have left the node's. The generator keeps its slot while it waits, and an async one lets its loop run.

We first guessed that the budget itself was too large, and took the node's margin of 32 MiB off before halving it. The node's peak stayed at 79 to 140 MiB, and the kernel
killed 3 workers in 28 runs, so that was undone. With the window it killed none in 56, again 14 at once.

## The cost

None that shows. Seconds, three runs in turn on a busy machine, before and after: 200,000 items of 300 bytes, 0.78 to 0.81 and 0.76 to 0.91; 4,000 of 200 KB, 0.19 to 0.23 and 0.17 to 0.19;
100 of 8 MiB, 0.60 to 0.64 and 0.54 to 0.65. That is on one node. With a second copy, a generator moves at most a window for each round trip.

## The test

That test, unchanged. `tests/faults/test_generator_window.py` pauses the node and counts the items that are made meanwhile.
