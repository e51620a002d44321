# The work after 9677b56d that was not released

CI refused commit b78a9120. Its commits are gone, but its tree was kept, as commit 7be861fa. That commit is in the history, and
none of its features is in the product. Its entries in this journal name commits between the two, which no longer exist.

## What was taken from it

Its fixes of bugs that 9677b56d has, with their tests. [The first pass of fixes](runs/first-pass-of-fixes.md) lists them.

## What was left out, and what it still loses

| Part | Entry | What is wrong with it at 7be861fa |
|---|---|---|
| Published results | [publishing](publishing.md) | They have no lineage. Killing two of seven nodes lost 7 of 107 pieces. |
| The registry of names | [registry](registry.md) | Names are lost with both of two voters, and in silence if every node is drained. In two seeds it never came back. |
| Detached actors | [detached-actors](detached-actors.md) | A task's call that nobody waits for can be lost when its job ends. |
| Speed of tables, submissions, acknowledgements, placement and shares | [table-shapes](table-shapes.md), [stormy-night](stormy-night.md), and additions to older entries that only that commit has | A wide stage's orphans can stay for minutes. |
| Two rules of the oracle | [test-reviews](runs/test-reviews.md) | They accept `Freed` for a lost attempt's streamed input, and `NodeDied` for a task that was only queued. Neither outcome was accepted before, so seeds 6048030089 and 3048000568 stay open. |

Three changes from [stormy-night](stormy-night.md) were taken, because each ended a stall after a wave of losses:
[verification by joiners](bugs/each-joiner-renewed-the-unpaced-verification.md), [scans of inputs](bugs/each-loss-made-every-reader-scan-its-inputs.md)
and [lists sent again](bugs/one-miss-sent-the-input-list-to-every-node.md).
