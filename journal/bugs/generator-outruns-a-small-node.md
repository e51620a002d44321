# A generator outruns a small node

## How it showed

Found by CI, at 1eabba63. In `test_many_small_results_fit_on_a_small_node` the kernel killed the worker of a generator of 150,000 items of 300 bytes, on a node of
160 MiB. The retry gave the right items. The test had passed in the two runs before. With 14 copies of that job at once, the kernel killed a worker in 1 of 28.

## The cause

Nothing paces a generator by its node: `yield_item` queues each item and returns. In those runs the worker peaked at up to 94 MiB, and the node at 66 to 130 MiB, although its
replicas and metadata have a budget of 80. At the kill in CI they had 45 and 110. We infer that the excess is items on their way to the store, which no gauge counts. The brake pauses
only workers, so it does not stop a node that is still taking in a backlog.

## The fix

**None yet.** We took the node's margin of 32 MiB off before halving its budget, in case the budget itself was too large. The node's peak stayed at 79 to 140 MiB, and the kernel
killed 3 workers in 28 runs, so that was undone.

The likely cure is a window: a generator waits while a bounded number of its items have yet to be stored, and the node acknowledges them. Limiting only the worker's own queue would leave the node's.

## The cost

None.

## The test

That test, unchanged. It fails now and then until this is fixed.
