# A loser's child deleted the winner's output

## How it showed

A task that had submitted a writer was paused and replaced. When it woke, its writer got a `KeyboardInterrupt`, and removed the file that the retry's writer had completed.

Found by a variation of a black-box test of [a loser's grandchildren](losers-grandchildren-ran-on.md).

## The cause

The loser was halted, but its children were left to its worker's exit, which interrupts them.

## The fix

A superseded worker halts those of its function's children that no other process needs, and they do the same with theirs.

As [on Ray](losers-grandchildren-ran-on.md), if the loser's worker dies before it hears that it has lost, its children are interrupted as any orphans are.

## The cost

Those children's `finally` blocks no longer run, as the loser's own do not.

## The test

`tests/fixed_issues/losers_child_cleans_up_the_winners_output.py`.
