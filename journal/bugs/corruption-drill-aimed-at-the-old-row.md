# The corruption drill aimed at the old row

## How it showed

Found by CI, at 33c87f60. `test_the_main_job_is_right_after[flip-in-memory]` reached its 120 s inside the injector's search. It had passed on the same code just before.
With 16 copies at once it took from 8 s to over a minute.

## The cause

By reading: the drill worked out the victim's stripe from the order of the node ids, as rows did. A stage's map no longer follows that order, so the drill mostly corrupted
pieces that nobody read, and was then drawn again.

## The fix

It corrupts a piece in every quarter of a node's share of the indices, and finds them all in one pass, which skips untouched memory. The answer must still be right, and the victim must still
report a corrupt copy. A second reader judged it as strict. With 12 copies at once, the drills for memory and for the disk together took 13 to 50 s, in 24 runs.

## The cost

None. The product has not changed.

## The test

That test, and `flip-on-disk`.
